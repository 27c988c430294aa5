# A resync could deliver a clone's cursor before its blocks

**Found by:** a review by a model.

**Symptom:** A partly resynced replica of a clone from before format 7 was promoted, and served zeros for blocks that only the parent had.

**Cause:** The pull of the header could overtake that of an earlier block, and a stream could begin with an unacknowledged write of the cursor. Such a clone cannot discard its cursor, since it may lack marks below it.

**Fix:** A target pulls the header only once all other blocks are copied and durable. A writable owner starts no resync while a write of the header is unacknowledged.

**Test:** `resync_target_pulls_the_cursor_only_after_the_blocks_before_it`. No test forces the second order.

**Cost:** One more round trip and sync at the end of a clone's resync. The stream could still deliver a cursor early, until [a later fix](clone-cursor-streamed-to-target.md) replaced the owner's rule.
