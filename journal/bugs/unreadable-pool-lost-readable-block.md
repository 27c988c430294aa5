# A write destroyed a snapshot's readable block when the pool was unreadable

- **Found by:** A model that narrowed the simulator's checks.
- **Symptom:** Most of the pool was unreadable or in conflict. A guest's write then made the snapshot `incomplete`, although every member could read the old block.
- **Cause:** If the search found no free block and had met an unreadable one, the copier stored a lost entry, so that the guest could continue. That discards a last copy without an operator.
- **Fix:** The write is retried until it times out. The record's `is_pool_unreadable` lets `volume status` name the cause and the commands. The simulator no longer excuses that loss.
- **Test:** `write_waits_if_no_block_of_the_pool_is_known_to_be_free` replaces the scenario that required the loss.
- **Cost:** Such a write fails with EIO until the pool is repaired or the snapshots are deleted.
