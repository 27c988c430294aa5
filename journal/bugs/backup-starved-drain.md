# A backup kept a drain from finishing

- **Found by:** A model that tested backups.
- **Symptom:** `node drain --wait` did not return while a client read a snapshot, and returned 1 s after the last read.
- **Cause:** Each background read, also a snapshot's, postponed scrubs by 500 ms, and a drain needs a scrub.
- **Fix:** Only resyncs postpone scrubs. Each read of an export lets one queued read of a move or a scrub start.
- **Test:** `drain_finishes_while_a_backup_reads_a_snapshot`.
- **Cost:** A backup shares a node's background rate with a drain or a scrub.
