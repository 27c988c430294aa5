# A full node refuses an overwrite that has zeros over a hole

- **Found by:** A model that worked on storage.
- **Symptom:** A write that contains blocks of zeros succeeds. Once the nodes are full, the identical write gets ENOSPC, while an overwrite without zeros succeeds.
- **Cause:** Blocks of zeros are stored as holes, but a data write over a hole is charged as an allocation.
- **Fix:** A reservation lists the blocks in which its writes store only zeros, and the node charges nothing for them. So does the node's own reservation for a refused write.
  Splitting the write at its zeros would need no new field, but a write of up to 256 KiB could then fail in part.
- **Test:** `full_nodes_accept_an_overwrite_that_has_zeros_over_a_hole`.
- **Cost:** One more field in `Reserve`. While a node is low on space, the owner compares each written block with zeros once more.
