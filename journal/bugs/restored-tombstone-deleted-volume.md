# A restored tombstone deleted a revived volume

- **Found by:** A model that tested the core.
- **Symptom:** A volume was deleted while its nodes were down. etcd was lost, a rebuild revived the volume, and it was written. After a restore of the older backup it was gone.
- **Cause:** The tombstone applied to every replica with that volume's id.
- **First attempt:** The tombstone spared a replica whose fence exceeded the epoch of a rebuild at the time of the deletion. That failed if the rebuild's clock was behind.
  It also failed with correct clocks, if a backup from before the deletion revived the volume: the rebuild keeps a record that agrees with its replicas, and so its epoch.
- **Rejected:** Comparing only epochs. They repeat after a restore.
- **Fix:** A tombstone stores etcd's term and the ids of the record's last generations. After a gap or a rebuild, it applies only to replicas that end in those.
- **Tests:** `restored_tombstone_does_not_delete_a_volume_that_*`, and those of `controller/src/tombstone.rs`.
- **Cost:** If a gap or a rebuild separates a deletion from the return of a node, that node's surplus replica is reported as an orphan, and its partial copy is kept.
