# A conflict mark destroyed a block that had just been copied

- **Found by:** The simulator.
- **Symptom:** A clone's block became unreadable although the parent had supplied it, until the guest's write of zeros took effect. A failure of that write would have lost it.
- **Cause:** The write's own read of the parent had failed, and the background copy's had succeeded. The write did not wait for that unacknowledged fill before it marked the block.
- **Fix:** The mark waits for the block's running fill and for a writable volume. A fill with an unknown outcome makes the write read the block again.
- **Test:** `block_that_the_parent_had_lost_gets_no_conflict_mark_while_the_copy_fills_it`.
- **Cost:** A cancelled or failed fill repeats the reads of the other running ones.
