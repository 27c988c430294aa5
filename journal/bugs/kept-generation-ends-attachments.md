# Each rebuild ended the attachments of a volume with a quarantined replica

- **Found by:** A review by a model.
- **Symptom:** The volume needs `--keep-generation` until its quarantine is resolved, and that option ended all its attachments.
- **Cause:** The option counted as giving up a history that clients may have used, even if it only confirmed an earlier choice.
- **Fix:** The attachments stay if every other history is quarantined already, the record names no other, and no node of the volume is lost.
- **Test:** `kept_generation_ends_the_attachments_only_beside_a_history_that_is_not_quarantined`.
- **Cost:** None.
