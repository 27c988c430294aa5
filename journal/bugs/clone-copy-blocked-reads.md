# A clone's copy made it unreadable while read-only

- **Found by:** A tester (a model).
- **Symptom:** Two nodes stopped during the copy. Most of a clone that no guest had written was then unreadable, although the third node had it and its parent.
- **Cause:** A read waits for each unacknowledged write that it overlaps. The copy's writes counted, and every unset block needs the header, which the copy rewrites each second.
- **Fix:** Reads ignore the writes that change no content: those of the header, the owner's own fills, and what a controller left unacknowledged.
- **Test:** `read_only_clone_serves_a_block_whose_fill_is_unacknowledged`, `read_only_clone_serves_the_blocks_that_a_controller_was_copying`.
- **Cost:** The log does not tell an earlier gateway's fills from its guest's writes. So after a change of owner, the blocks of that gateway's last fills still wait until the volume is writable.
