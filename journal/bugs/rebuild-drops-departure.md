# A rebuild lost blocks whose last copies were on an unmounted disk

- **Found by:** A model that tested the core.
- **Symptom:** A block and its checksum are corrupt on A and B. C starts on an empty `data_dir`, etcd is lost and rebuilt, and the guest writes in that region.
  After C returned on its real disk, about 255 blocks stayed unreadable.
- **Cause:** The owner held the bitmaps' base only while the record listed lost blocks. A rebuilt record lists none, so the base passed C's departure before a scrub found them again.
  The record had also forgotten the replaced disk, for which overwrites of a snapshot's lost blocks wait.
- **Fix:** The rebuild marks each node that a lineage or the old record names with another disk. While the lost blocks are unknown, that mark stays and holds the base, and the controller requests a scrub.
  The same applies after a change of owner during the new disk's resync. Holding the base of every rebuilt volume was rejected, since all would need that scrub.
- **Tests:** `disk_that_is_mounted_after_a_rebuild_keeps_its_unchanged_blocks` and `replaced_disk_of_a_rebuilt_volume_causes_one_scrub`.
- **Cost:** One scrub after a rebuild for each volume whose retained history has a replaced disk.
