# A clone's lost block could not be overwritten beside a snapshot

- **Found by:** The simulator.
- **Symptom:** A write of a whole block failed for good, if the clone or its parent had lost that block, and the unfinished clone had a snapshot.
- **Cause:** The write needed the block's fill, since the snapshot would otherwise have saved the zeros of an unset block.
- **Fix:** The block gets a conflict mark instead, and the snapshot then saves it as lost, like any unreadable block. A block of the clone itself is marked only after every replica has read it without an error of its disk.
  An earlier attempt told the copier not to save zeros. That left trims, whose zero mark precedes the copier, and lost blocks of the parent.
- **Test:** `lost_block_of_an_unfinished_clone_with_a_snapshot_is_overwritten`, `block_that_an_unfinished_clone_with_a_snapshot_has_lost_itself_is_overwritten`, `overwrite_of_a_lost_block_of_an_unfinished_clone_spares_an_absent_replica`. The simulator's final write must now succeed.
- **Cost:** A later repair of the parent does not restore that block of the snapshot. The write still fails if the whole parent or the clone's map is lost, since a repair of those would restore whole snapshots.
