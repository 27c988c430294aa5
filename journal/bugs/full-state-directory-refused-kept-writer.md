# A full `state_dir` refused the writer that `share --revoke` had kept

- **Found by:** a model that tested the clients.
- **Symptom:** The only writer could not reconnect after a reset.
- **Cause:** Every writable connection waited for the save of the other writers' fences.
- **Fix:** The oldest active writer in the file does not wait for them, because a rebuild fences the file's other writers.
- **Test:** `writer_that_outlasts_sharing_reconnects_while_the_state_directory_fails`.
- **Cost:** None known.
