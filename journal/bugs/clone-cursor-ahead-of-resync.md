# A promoted replica of a clone served zeros

- **Found by:** A review by a model.
- **Symptom:** After the promotion of a partly resynced replica, blocks of the image that no guest had written read as zeros.
- **Cause:** The replica got the cursor with the stream of new writes, before its resync had delivered the blocks below that cursor.
- **Fix:** The cursor passes a block only once every assigned replica has it. A clone of format 7 also discards its cursor after a promotion. [The design](../clone-cursor.md) has the options.
- **Test:** `replica_that_is_promoted_during_its_resync_has_no_cursor_past_its_blocks`, `promoted_replica_that_has_the_cursor_without_a_copied_block_reads_the_parent`.
- **Cost:** An owner that starts while a replica is out of sync reads again what was copied since that replica left.
