# A TCP reset left no fence

- **Found by:** A model that tested the clients.
- **Symptom:** After a reset and `volume detach`, a guest's resent write replaced its successor's flushed data.
- **Cause:** A close without `NBD_CMD_DISC` ended the attachment of an anonymous writer, and of any writer under `tcp_multi_conn`.
- **Fix:** Such a close suspends every TCP writer.
- **Test:** `writer_without_a_disconnect_command_is_fenced_by_a_detach`.
- **Cost:** A killed writer's name is fenced once another writer attaches.
