# Overloaded disks failed requests, also of a quiet guest

- **Found by:** A tester (a model).
- **Symptom:** Three disks wrote a steady 3 MiB/s for 60 bulk guests. 54 of them got EIO, and so did a guest that sent one 4 KiB write at a time. At 10 MiB/s all links timed out at once.
- **Cause:** A node admitted writes by its memory, so up to 120 MiB of all volumes queued in the log, which commits in order. With its memory full it stopped reading its sockets. Only a volume's own progress restarted its `io_timeout`.
- **Fix:** The log holds only what the disk commits soon, and the rest waits in [a fair queue](../fair-admission.md). The node tells waiting owners that its disk works, which restarts their timeouts.
- **Test:** `write_that_queues_behind_those_of_other_volumes_does_not_time_out`, `quiet_volume_passes_the_bulk_writes_of_others_and_no_replica_is_ejected`, `queued_writes_time_out_once_the_disks_hang`, and `node::admission::tests`.
- **Cost:** Up to 256 MiB of a node's memory under overload. A request has no upper bound on its wait while its nodes commit something.
