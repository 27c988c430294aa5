# Without direct I/O, a commit could take another's write-back error

- **Found by:** A review by a model.
- **Symptom:** None was observed. A node could have acknowledged a write that its disk had refused.
- **Cause:** Linux reports a write-back error once for each open file, and up to four commits shared the log's.
- **Fix:** Where a file system refuses direct I/O, durable writes to a file run one at a time.
- **Test:** `commit_without_direct_io_waits_for_the_running_one`.
- **Cost:** Commits do not overlap on such a file system.
