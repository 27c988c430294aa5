# A rebuild ends the quarantine of a disk that is not mounted

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After `cluster rebuild --restored`, the volume was `healthy`, although the backup had a quarantine and that disk held the only copy of some writes. The quarantine returns when the disk is mounted.
- **Cause:** The rebuild takes assignments and quarantines only from the replicas that it finds.
- **Fix:** None yet. Untried: keep the recorded assignment and quarantine of a node that answers without that replica.
- **Test:** `recorded_quarantine_of_an_unmounted_disk_survives_a_rebuild`, an expected failure.
