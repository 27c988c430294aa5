# Many replicas exhausted a node's descriptors

- **Found by** models that tested storage and overload.
- **Symptom.** With 600 replicas and an `RLIMIT_NOFILE` of 1,024, a stop never finished. With 150 and 256, the node became `disk_failed` for good.
- **Cause.** Each replica kept two descriptors, and `EMFILE` was retried without end.
- **Fix.** At most a quarter of the limit stays open. The least recently used file is synced and closed. If that sync fails, every later one does.
- **Test.** `node_with_more_files_than_descriptors_stops_and_recovers`.
- **Cost.** Beyond that quarter, each open costs a sync.
