# The detach of a stopped gateway's reader gave the guest EIO

- **Found by:** a model that tested [an earlier fix](dead-reader-blocked-migration.md), which caused it.
- **Symptom:** During a migration, the guest's gateway could not reach etcd. The detach exited with 0, and the guest's next write failed.
- **Cause:** A takeover stored the reader's end at the replicas, and the owner needs etcd to acquire the volume again.
- **Fix:** The owner must first answer a probe in the record. Otherwise the command fails, and can be repeated.
- **Test:** `detach_of_a_stopped_gateways_reader_does_not_stop_a_writer_whose_gateway_cannot_reach_etcd`.
- **Cost:** Two swaps. A gateway that loses etcd between its answer and the end of the takeover still waits for etcd, as in any handover.
