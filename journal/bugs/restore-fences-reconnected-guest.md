# A restore fenced a guest that had reconnected since the backup, if its gateway restarted

- **Found by:** a model that tested the clients.
- **Symptom:** The only guest needed `volume unfence`. With an empty etcd it resumed.
- **Cause:** The reconnection raised the epoch, so the rebuild fenced the backup's entry. The saved clients added only missing entries.
- **Fix:** The last owner's gateway replaces such a fence by its saved entry, on the conditions that apply with an empty etcd. A detach makes the fence an ordinary one.
- **Tests:** `guest_that_reconnected_since_the_backup_is_attached_again_by_its_stopped_gateway`. `stopped_gateway_does_not_revert_the_detach_of_a_backups_fenced_entry` guards the detach.
