# A lost map page hid the free blocks of a lost pool

- **Found by:** The simulator.
- **Symptom:** A write waited without end, if every replica had lost both a page of a snapshot's map and the checksums of the pool.
- **Cause:** The owner reuses only lost blocks that no map names, and an unreadable page may name any.
- **Fix:** The waiting write has such pages replaced by lost entries, under the conditions of an overwrite: every replica was asked, no disk failed the read, and the directory has the loss intent. The next scan then finds the free blocks.
- **Test:** `write_proceeds_although_the_pool_and_a_map_page_are_lost`, `lost_pool_block_is_not_reused_while_an_absent_replica_may_have_a_map_page`. The simulator's operator no longer deletes snapshots for a client's write to a lost pool.
- **Cost:** The loss of those pages becomes permanent before a write to their own range needs that.
