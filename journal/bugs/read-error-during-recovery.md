# One read error during a node's start discarded its log

- **Found by:** A model that tested the core.
- **Symptom:** One `pread` of `mirrorvol.wal` or `mirrorvol.index` returned EIO while the last replica's node started. The files were intact, but 32 of 32 flushed writes were lost for good.
- **Cause:** Recovery treated a failed read as lost data. It moved the watermark past the log, or rebuilt the tree without the journal's segment, and a checkpoint made that durable.
- **Fix:** Recovery repeats a failed read three times. If a node file, or a table whose tree it builds, stays unreadable, the node refuses to start.
  That replaces the narrower rule for the checkpoints. An unreadable stamp still only marks its replica as damaged, which discards nothing.
- **Tests:** `recovery_repeats_a_failed_read` and `recovery_refuses_an_unreadable_node_file_and_discards_nothing` fail each read of a recovery in turn.
- **Cost:** A bad sector in one of those files keeps the node down until an operator replaces the file or the disk. It used to start with damaged replicas.
