# `volume unfence` skipped a socket's writers

- **Found by:** A model that tested the clients.
- **Symptom:** A process stayed refused after the command succeeded.
- **Cause:** The command removed only fenced attachments.
- **Fix:** It removes fenced writers too.
- **Test:** `unfence_includes_the_writers_of_a_socket`.
- **Cost:** None.
