# A restored tombstone deleted a revived volume

- **Found by:** A model that tested the core.
- **Symptom:** A volume was deleted while its nodes were down. etcd was lost, a rebuild revived the volume, and it was written. After a restore of the older backup it was gone.
- **Cause:** The tombstone applied to every replica with that volume's id.
- **Fix:** It no longer applies to a replica whose fence is from a later rebuild. A rebuild's epochs derive from its time, so this fails if that clock was behind the time of the deletion.
- **Test:** `restored_tombstone_does_not_delete_a_volume_that_a_rebuild_has_revived`.
- **Cost:** After a rebuild whose clock was ahead, the deletion of a refused record can leave its replicas as orphans.
- **Open:** `tombstone_does_not_cover_a_replica_revived_with_clock_skew` is the expected failure for a clock that was behind.
