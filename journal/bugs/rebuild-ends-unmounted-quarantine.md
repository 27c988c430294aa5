# A rebuild ended the quarantine of a disk that was not mounted

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After `cluster rebuild --restored`, the volume was `healthy`, although the backup had a quarantine and that disk held the only copy of some writes.
- **Cause:** The rebuild took assignments and quarantines only from the replicas that it found. So it also forgot `target_disk_id`.
- **Fix:** A missing disk counts like an absent node. If a lineage or the record names it, the volume is refused until it is mounted or its node is named with `--lost-node`.
  Copying the quarantine into the new record was rejected: an empty etcd has none to copy, and the disk may have been promoted after the backup.
- **Tests:** `recorded_quarantine_of_an_unmounted_disk_survives_a_rebuild`, `rebuild_waits_for_the_unmounted_disk_of_a_recorded_resync_target` and
  `rebuild_counts_a_former_member_on_a_new_disk_as_a_possible_member`.
- **Cost:** Every rebuild needs `--lost-node` for a node whose disk was replaced, if a volume has not returned to it. Before, one such node was ignored.
