# A rebuild completed a killed import

- **Found by:** A model that tested the clients.
- **Symptom:** After a loss of etcd, the volume of a killed import was `healthy`, and read as zeros.
- **Cause:** Only the record had the mark of an unfinished import.
- **Fix:** Each generation stores the mark, and a rebuild takes it from the head. The confirmation of an import returns once a generation without it is committed.
- **Test:** `rebuild_keeps_the_state_of_an_import`.
- **Cost:** One more generation at the end of an import, which needs a writable volume.
