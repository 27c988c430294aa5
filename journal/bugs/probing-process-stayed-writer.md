# fio could not write through an attachment's socket

- **Found by:** A model that tested an earlier fix.
- **Symptom:** Every write failed with EPERM.
- **Cause:** fio's parent reads the size and closes without `NBD_CMD_DISC`. Since such a close suspends a process, the parent stayed the socket's writer.
- **Fix:** A Unix connection that ends without any write ends a new client's attachment, because nothing can be resent.
- **Test:** `running_process_that_closes_without_a_write_leaves_the_volume_to_the_next_one`.
- **Cost:** None.
