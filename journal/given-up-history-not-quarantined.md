# A history that was given up was not quarantined

- **Found by:** A model that tested recovery.
- **Symptom:** Nodes that returned after `--lost-node` were ignored, or stopped the volume.
- **Cause:** The rebuilt epoch exceeded only the fences of the nodes that answered, so the returned replicas seemed newer than the record.
- **Fix:** A rebuilt epoch is the next multiple of 10^9, and so exceeds every epoch that the lost metadata issued since the last rebuild.
- **Test:** `history_that_was_given_up_is_quarantined_when_it_returns`.
- **Cost:** Epochs are long numbers after a rebuild.
