# Lost free blocks of the pool stopped every first write to a block

**Found by** the simulator: seed 94496733 (`space`, with snapshots) at 40f9b95.

**Symptom.** The only source of a resync had lost its checksums, so the whole pool was lost on all replicas. Each write that had to save a block failed until all snapshots were deleted.

**Cause.** Only a hole counted as free, and a block without a checksum is no hole.

**Fix.** The maps show which blocks are used, and the scan for lost ranges reads them all after each loss. It now also yields the lost pool blocks that no entry names.
An allocation that finds no hole takes those. The scan yields nothing if it has missed a page, which might become readable and name a reused block.

**Tests.** `write_saves_its_block_in_a_lost_pool_block_that_no_map_names`, `lost_pool_block_is_not_reused_while_a_map_page_is_unreadable`.

**Cost.** Two sets of lost blocks in the owner's memory. Writes still wait if a map page is lost too, or if the pool's blocks are in conflict.
