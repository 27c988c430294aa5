# A clone's lost block could not be overwritten beside a snapshot

- **Found by:** The simulator.
- **Symptom:** A write of a whole block failed for good, if the clone or its parent had lost that block, and the unfinished clone had a snapshot.
- **Cause:** The write needed the block's fill, since the snapshot would otherwise have saved the zeros of an unset block.
- **Fix:** A block that the clone itself has lost gets a conflict mark instead, and the snapshot then saves it as lost, like any unreadable block. It is marked only after every replica has read it without an error of its disk.
  An earlier attempt told the copier not to save zeros. That left trims, whose zero mark precedes the copier.
  My first version also marked a block that the parent could not supply. A tester (a model) showed that a parent's transient read error then cost the snapshot an intact block, so that part is undone. The parent's reply would need the disk's error, which is a change of the format.
- **Test:** `overwrite_costs_a_snapshot_no_block_that_the_parent_fails_to_read_for_a_while`, `block_that_an_unfinished_clone_with_a_snapshot_has_lost_itself_is_overwritten`, `overwrite_of_a_lost_block_of_an_unfinished_clone_spares_an_absent_replica`. The simulator's final write must now succeed.
- **Cost:** The write still fails if the parent has lost the block, which `lost_block_of_an_unfinished_clone_with_a_snapshot_is_overwritten` shows as an expected failure, or if the clone's map is lost.
