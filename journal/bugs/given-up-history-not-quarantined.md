# A history that was given up was not quarantined

- **Found by:** A model that tested recovery.
- **Symptom:** Nodes that returned after `--lost-node` were ignored, or stopped the volume.
- **Cause:** The rebuilt epoch exceeded only the fences of the nodes that answered, so the returned replicas seemed newer than the record.
- **Fix:** A rebuilt epoch exceeds every known one by a million, and is at least the rebuild's [logical time](clock-blocked-rebuild.md) in microseconds. A tester showed that a step alone repeats an epoch if the remaining replica missed an earlier rebuild.
- **Test:** `history_that_was_given_up_is_quarantined_when_it_returns`, `rebuilt_epoch_exceeds_that_of_a_rebuild_which_no_remaining_replica_has_seen`.
- **Cost:** Epochs are long numbers after a rebuild.
