# A full node refuses an overwrite that has zeros over a hole

- **Found by:** A model that worked on storage.
- **Symptom:** A write that contains blocks of zeros succeeds. Once the nodes are full, the identical write gets ENOSPC, while an overwrite without zeros succeeds.
- **Cause:** Blocks of zeros are stored as holes, but a data write over a hole is charged as an allocation.
- **Fix:** None; the bug is open.
- **Test:** `full_nodes_accept_an_overwrite_that_has_zeros_over_a_hole` is expected to fail.
