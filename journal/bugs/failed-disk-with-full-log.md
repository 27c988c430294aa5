# A failed disk with a full log reported its blocks as unreadable

- **Found by:** A model that read [the earlier fix](failed-source-lost-blocks.md).
- **Symptom:** In a test of the engine, a disk that failed every operation returned a read with corrupt blocks. A resync takes such blocks for lost.
- **Cause:** The commit that precedes such a reply was skipped without log space, and the checkpoint is retried only once a second.
- **Fix:** Without log space, the engine passes a read's error on only after a probe has written to the disk.
- **Test:** `disk_with_a_full_log_reports_unreadable_blocks_only_if_its_writes_work`.
- **Cost:** One synced write for each failed read operation, while the log is full.
