# A sparse copy of an image lost its preallocation unnoticed

- **Found by** a model that fixed the same fault of [the log](sparse-log-failed-disk.md).
- **Symptom.** After `cp --sparse=always`, the blocks of `NO_HOLE` zero writes were holes. A full node still admitted writes to them without space.
- **Cause.** Recovery trusted the checkpoint's list of preallocated ranges.
- **Fix.** Recovery calls `fallocate` on those ranges. If the image turns out to be sparse and a range does not fit above the margin, the list is dropped.
- **Tests.** `backends::recovery_allocates_the_preallocated_blocks_of_a_sparsely_copied_image`, `space::full_node_drops_only_the_preallocation_that_a_sparse_copy_has_lost`.
- **Cost.** Each start makes one call and one measurement for each range, of which a replica has at most 1,024. On a file system without any free block, holes stay unnoticed
  until the next start if the image still occupies more than its ranges.
