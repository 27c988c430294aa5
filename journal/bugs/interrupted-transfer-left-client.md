# An interrupted import or export over TCP left a client

- **Found by:** A model that tested the clients.
- **Symptom:** The import could not delete its volume, and the export blocked a later deletion.
- **Cause:** The command dropped its connection without `NBD_CMD_DISC`, so it was suspended.
- **Fix:** It sends that command, and detaches its own attachment if that remains.
- **Test:** `interrupted_export_over_tcp_leaves_no_client`.
- **Cost:** An interrupted command may take 4 s longer to exit, and leave a fence for its random client name.
