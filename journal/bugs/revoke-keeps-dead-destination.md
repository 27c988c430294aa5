# `--revoke` fences the resumed source if the dead destination has an entry

- **Found by:** a model that tested the clients.
- **Symptom:** The destination writes once, and is killed, alone over TCP or with its gateway. The source resumes and reads. `volume migration --revoke` succeeds, and fences the only running guest. No data is lost, and detaching the destination first avoids it.
- **Cause:** `check_sole_writer` counts suspended writers, and those of unregistered gateways.
- **Fix:** [The command needs evidence or `--keep`](../end-of-a-migration.md). A dead destination gives none, so the command fails and fences nobody.
- **Test:** `resumed_source_is_not_fenced_beside_a_killed_destination`, with and without its gateway.
- **Cost:** The operator names the survivor, or detaches the destination.
