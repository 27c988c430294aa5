# A restore of etcd made an overwritten block unreadable

- **Found by:** The model that fixed the [overwritten conflict](overwritten-conflict.md).
- **Symptom:** A guest overwrote a conflicting block. After a restore of etcd and the replacement of a disk, reads of it failed until its next write.
- **Cause:** The record listed the conflict again, so the blank replica marked its copy unreadable. The two equal copies could both have been old, and so ended no conflict.
- **Fix:** The record keeps 32 bits of each conflicting copy's checksum. If all valid copies, at least two, have another one, a write has ended the conflict.
  Dropping a restored record's conflicts was rejected, because the current copy may have been lost since.
- **Test:** `overwritten_conflict_is_readable_after_a_restore_and_a_new_disk`.
- **Cost:** Up to 40 kB in the record.
- **Not fixed:** Only 2,048 blocks get fingerprints, and conflicts from an earlier release have none. The record stores the conflicts as a Roaring bitmap, so its 100 kB hold about 45,000 scattered blocks instead of 2,048 runs. More still cover intact blocks, since an exact list has no bound:
  `conflicts_beyond_the_limit_cover_no_intact_block`, and `overwrite_ends_a_conflict_beyond_the_fingerprint_limit` for the fingerprints. Both cases fail reads, and return no wrong data.
- **No fix fits the record.** An arbitrary set of a 4 TiB volume's blocks needs up to 128 MiB, and etcd accepts 1.5 MiB by default. Whether two equal copies are old or overwritten is one more fact for each block.
  A Bloom filter or another encoding would pass the two tests, and only move the limits. The conflicts would have to be stored on the replicas, in a new disk format. That was not built.
