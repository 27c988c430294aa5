# A socket that was lent to QEMU blocked its shard

- **Found by:** A tester (a model).
- **Symptom:** After an overdue migration had resumed, its guest and all others of that shard hung.
- **Cause:** The destination sends its own socket to QEMU to keep it blocked. QEMU clears `O_NONBLOCK` on what it receives, and that flag belongs to the shared open file.
- **Fix:** Every call on that socket passes `DONTWAIT`. Setting the flag again would race with QEMU.
- **Test:** `socket_that_the_front_end_has_made_blocking_does_not_block_the_thread`.
- **Cost:** None.
