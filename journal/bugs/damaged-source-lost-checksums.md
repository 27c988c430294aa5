# A resync invalidated the last copies on a damaged replica

- **Found by:** A model that tested the core on real processes.
- **Symptom:** The only source had read errors for 15 s, so two targets joined without its blocks. It was restarted during the errors, and its resync from them made 16 of 16 flushed writes unreadable for good.
- **Cause:** The unreadable stamps marked it as damaged, and the bitmaps proved nothing for a damaged target.
- **Fix:** The digest tree comes from the same checkpoint as the position and the bitmap. So a block that passes its checksum has the content of that position, whatever happened to the files, unless recovery rebuilt the tree from them. Each checkpoint stores that as `has_exact_digests`. With it, the bitmaps prove a damaged target's readable blocks. They still do not bound its differences.
- **Rejected:** Treating an unreadable stamp as valid covers only this kind of damage, and hides old files. A log record for the flag could be lost after the checkpoint with the rebuilt tree.
- **Test:** `damaged_replica_with_its_digest_tree_keeps_the_blocks_that_its_sources_lack`, and `damaged_replica_with_old_files_serves_no_old_block` for the opposite risk.
- **Cost:** One field in each replica's checkpoint frame.
