# A gateway that could not read its saved floors reported that it had none

- **Found by:** A model that tested the [wait for a gateway](proof-ignored-absent-gateway.md) on real processes.
- **Symptom:** After a reboot and a rollback of every disk, one read error or flipped bit in `floors` let another gateway serve old data.
- **Cause:** An unreadable file counted as empty, and an invalid entry was skipped.
- **Fix:** A read error, or an invalid entry in the durable file, fails the start. The error names the file.
- **Test:** `unreadable_or_corrupt_durable_file_is_an_error`.
- **Cost:** That gateway stays down until the file is readable, or an operator deletes it.
- **Not fixed:** A `state_dir` that is not mounted yet counts as one without floors, as in `rollback_of_every_disk_is_detected_without_the_saved_floor`. Generations would have to name the directory too.
