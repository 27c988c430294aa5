# An unfinished import was counted as healthy

- **Found by:** A model that tested the clients.
- **Symptom:** `volume status` said `unavailable`, and `cluster status` and `mirrorvol_volumes` said `healthy`.
- **Cause:** Only the status of one volume looked at the import mark.
- **Fix:** The summary counts it as unavailable and warns. The gauge has the state `importing`, so that a running import raises no critical alert.
- **Test:** `unfinished_import_is_counted_as_unavailable`.
- **Cost:** None.
