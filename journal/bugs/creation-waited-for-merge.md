# A creation at 256 snapshots waited for a merge

- **Found by:** A tester (a model).
- **Symptom:** `snapshot create` waited for minutes after a deletion from 256 snapshots.
- **Cause:** A deleted snapshot keeps its slot until its map is merged, and an area had only 256 slots.
- **Fix:** From format 7 on, a new area has 32 spare slots.
- **Test:** `creation_at_the_maximum_count_does_not_wait_for_the_merge_of_a_deleted_snapshot`.
- **Cost:** The pool is 128 GiB smaller, and a reader's summary covers 56 pages instead of 64. An existing area keeps its 256 slots, since the slot count fixes the address of every map and of the pool.
