# A healthy volume refused a reader as unavailable

- **Found by:** A tester (a model).
- **Symptom:** While readers were attached and detached, some connections were refused with "the volume is unavailable".
- **Cause:** A command fenced the gateway's takeover before its first commit. That owner has no replica left, and reports so until etcd shows it the successor.
- **Fix:** A client is refused only once the owner has stored that report, which a fenced one cannot.
- **Test:** `client_is_not_refused_because_a_successor_has_fenced_a_starting_owner`.
- **Still open:** The report also had a writer's p99 of 220 ms, against 23 ms in an earlier release. Each command costs two takeovers, and this fix does not shorten them.
- **Cost:** While etcd is down, the client of an unavailable volume is refused after 10 s instead of at once.
