# A snapshot returns an old block that format 2 saved

- **Found by:** The model that fixed the [single migrated member](single-migrated-member.md), by reading.
- **Symptom:** One disk loses a block's write together with its checksum under 0.1.0. Under format 2 a snapshot is taken and the block is overwritten. The snapshot then returns the old block,
  also after the upgrade, the comparison of the members and a scrub.
- **Cause:** The owner of format 2 read the block from that disk, where it passed every check, and wrote it to the pool of all members. The overwrite then replaced the correct copies.
- **Fix:** None; the bug is open. The released build has destroyed the evidence before this one starts:

| evidence | after the overwrite |
| --- | --- |
| the members' copies of the saved block, with their checksums and digests | equal and valid, since one write stored them |
| the members' copies of the volume's block | all have the later write |
| the maps, the headers and the record | hold no checksum of a snapshot's content |
| the logs | are reused after a checkpoint |

The members' blocks therefore equal those of a run in which the lost write had the old content, and there the snapshot is right.
Only a replica that has been absent since before the overwrite can still hold the correct block. Comparing its snapshots with the members' before its resync was not built.
Marking every snapshot of format 2 as damaged would end the wrong answer, and destroy all intact ones.

- **Test:** `snapshot_returns_no_old_block_that_format_2_has_saved` is expected to fail. It models format 2 with an owner that skips the comparison.
