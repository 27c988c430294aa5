# Every pause failed a guest's waiting writes, long after a migration

- **Found by:** A tester (a model).
- **Symptom:** Writes that had never been attempted got EIO at a resume, on a volume with one attachment.
- **Cause:** A restarted ring gave each head the first-attempt time zero, which precedes any foreign write that the process remembers.
- **Fix:** A stopped queue keeps each head's first attempt. Only the requests that precede a connection are inherited, and they count as attempted with the gateway's last write before it.
- **Test:** `pause_fails_no_write_that_follows_the_other_gateways_last`, `foreign_write_fails_no_inherited_write_of_a_connection_that_follows_an_own_write`.
- **Cost:** None.
