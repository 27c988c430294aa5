# A gateway that started beside a restored etcd erased its saved fences

- **Found by:** a model that read the code.
- **Symptom:** A writer was fenced after the backup. Its gateway started after the restore and before its detection. After `cluster rebuild --restored`, that writer was served as a new client.
- **Cause:** The first record that a gateway read replaced its saved clients, unless a rebuild had rewritten that record.
- **Fix:** If a gap or a rebuild has followed the save, the gateway keeps the saved clients that etcd lacks. It fences them at the next rebuild. Snapshot bindings had the same bug, and are kept in the same way.
- **Rejected:** Marking etcd as outdated, or the directory as incomplete. A `volume unfence` while the gateway was stopped leaves the same state, and either would then refuse the clients of all volumes.
- **Test:** `gateway_that_starts_between_a_restore_and_its_rebuild_keeps_its_saved_fences`.
- **Cost:** If a client is unfenced while its gateway is stopped, and all of etcd restarts in that time, the next rebuild fences it again unless that gateway has served it since. For a snapshot's reader, any such restart since the last rebuild counts.
