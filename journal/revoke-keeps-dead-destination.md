# `--revoke` fences the resumed source if the dead destination has an entry

- **Found by:** a model that tested the clients.
- **Symptom:** The destination writes once, and is killed, alone over TCP or with its gateway. The source resumes and reads. `volume migration --revoke` succeeds, and fences the only running guest. No data is lost, and detaching the destination first avoids it.
- **Cause:** `check_sole_writer` counts suspended writers, and those of unregistered gateways.
- **Fix:** Open. Suggested, and untested: count only active writers of registered gateways.
- **Test:** `end_of_a_migration_does_not_fence_the_resumed_source_of_a_killed_destination` is expected to fail. It covers the TCP destination.
