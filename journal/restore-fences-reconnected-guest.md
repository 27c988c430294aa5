# A restore fences a guest that reconnected since the backup, if its gateway restarts (open)

- **Found by:** a model that tested the clients.
- **Symptom:** The only guest needs `volume unfence`. With an empty etcd it resumes.
- **Cause:** The reconnection raised the epoch, so the rebuild fences the backup's entry. The saved clients add only missing entries.
- **Possible fix, not attempted:** Replace the backup's entries by the saved ones. That must not revert a command that followed the rebuild.
- **Test (expected failure):** `guest_that_reconnected_since_the_backup_is_attached_again_by_its_stopped_gateway`.
