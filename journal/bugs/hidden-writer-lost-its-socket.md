# With `hidepid`, a guest lost its socket in a gateway's restart

- **Found by:** A tester (a model).
- **Symptom:** After the restart, a second process got the writable export, and the running guest a read-only one.
- **Cause:** The gateway admitted a peer that `/proc` hides, and then took the missing entry for its exit.
- **Fix:** The exit of such a process is tested with signal 0.
- **Test:** `process_that_proc_hides_has_exited_only_once_its_pid_is_free`.
- **Cost:** If another process reuses the pid before the next check, the binding lasts until that one exits.
