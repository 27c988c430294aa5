# The repetition of a killed export named no remedy

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After SIGKILL of `volume export` over TCP, each repetition said "disconnect its clients first". On a Unix socket, the repetition works after SIGINT and SIGKILL.
- **Cause:** The export attaches as the writer, to exclude others. TCP does not show the exit of a process, so the attachment must remain.
- **Fix:** The refusal stays, and names the client and its `volume detach` command. Detaching it automatically could end a running export.
- **Test:** `repetition_of_a_killed_tcp_export_names_the_command_that_ends_its_attachment`.
- **Cost:** None.
