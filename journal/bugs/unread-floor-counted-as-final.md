# A gateway that could not read its saved floors reported that it had none

- **Found by:** A model that tested the [wait for a gateway](proof-ignored-absent-gateway.md) on real processes.
- **Symptom:** After a reboot and a rollback of every disk, one read error or flipped bit in `floors` let another gateway serve old data.
- **Cause:** An unreadable file counted as empty, and an invalid entry was skipped.
- **Fix:** A read error, or an invalid entry in the durable file, fails the start. The error names the file.
- **Test:** `unreadable_or_corrupt_durable_file_is_an_error`.
- **Cost:** That gateway stays down until the file is readable, or an operator deletes it.
- **Later:** [A missing or empty file](missing-floor-file-counted-as-final.md) had the same effect.
