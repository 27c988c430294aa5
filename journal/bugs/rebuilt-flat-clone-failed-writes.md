# A rebuild failed the writes of a flat clone

- **Found by:** A tester (a model).
- **Symptom:** After a rebuild, a trim or a write of over 64 blocks failed at once with EIO. The clone was flat, had a snapshot, and its parent was deleted.
- **Cause:** A rebuild forgets the copy's progress. The write's fill asked the parent for its holes before the header had shown that no block is unset.
- **Fix:** A fill reads the header before that scan.
- **Test:** `long_write_needs_no_parent_before_the_header_of_a_flat_clone_is_read`.
- **Cost:** None.
