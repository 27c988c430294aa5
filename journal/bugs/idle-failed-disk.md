# An idle node with a failed disk stayed up

- **Found by** a model that tested storage.
- **Symptom.** After its ext4 had shut down, a node without writes stayed `up` and `in_sync` for 150 s. So did a node whose data directory was deleted.
- **Cause.** An idle node called only `stat` and `statvfs`, which succeed from memory. Open descriptors of deleted files keep working.
- **Fix.** Every 10 s the engine overwrites and syncs the first page of the reserve file, and checks that each open file still has a link. A failure fails the disk, and a probe that hangs counts like any operation.
- **Test.** `disk_faults::idle_node_reports_its_failed_disk` and `node_reports_its_deleted_data_directory`.
- **Cost.** One synced page for each node every 10 s.
