# A reader that reconnected first fenced the suspended writer

- **Found by:** A model that tested the clients.
- **Symptom:** After an outage of both, the only writer needed `volume unfence`.
- **Cause:** Any client became the writer if no active one existed.
- **Fix:** An attached reader stays one while a writer is suspended.
- **Test:** `suspended_writer_is_fenced_only_by_a_new_writer`.
- **Cost:** None.
