# A sparse copy of the log failed the disk

- **Found by** a model that tested storage.
- **Symptom.** After `cp --sparse=always` of the data directories, a full ext4 made the nodes `disk_failed` until a restart.
- **Cause.** Recovery checked only the log's length, so commits allocated.
- **Fix.** Recovery writes zeros to the log's holes. Without the space for that, the node does not start.
- **Test.** `backends::recovery_allocates_the_holes_of_a_sparsely_copied_log`.
- **Cost.** The first start after such a copy writes up to `log_bytes`.
