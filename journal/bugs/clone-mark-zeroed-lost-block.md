# A failed write to a clone zeroed only the block that its parent had lost

**Found by:** a review by a model, and the simulator with seed 910000053 of `space --snapshots --clones`.

**Symptom:** A write of zeros to two blocks failed with ENOSPC, or its gateway crashed. One block was zero afterwards, and the other had its old data.

**Cause:** The zero mark precedes the write, and changes no content only if the block has been copied. A block that the parent has lost cannot be copied.

**Fix:** Such a block gets a conflict mark first, so it stays unreadable until the write itself. Writing the zero mark last would show the old block beside the new ones once the parent is repaired.

**Test:** `block_that_the_parent_has_lost_stays_unreadable_until_the_write_of_zeros`.

**Cost:** If the write fails, the clone has lost that block until it is overwritten, even if the parent is repaired. Each such block takes one more read and write.
