# Snapshots, or the absence of a controller, filled etcd

- **Found by** a tester (a model), and a review by a model.
- **Symptom.** About 107 snapshot commands a second raised `NOSPACE` after 145 s. Without a controller, the acked positions of 6,000 volumes did the same within 20 minutes. Failovers then stopped, and guests got EIO.
- **Cause.** History was kept by time, whatever its size, and only the controller compacted it sooner than etcd's own compactor. Each write of a record also repeated its whole list of snapshots.
- **Fix.** Every process that writes compacts by size, commands wait above a quarter of the quota, and format 7 stores a long list under its own key. [The size of etcd](../etcd-size.md) has the options. The packaged etcd has a quota of 8 GiB and a retention of 2 minutes.
- **Test.** `etcd_history::writer_keeps_etcd_below_half_of_its_quota_without_a_controller`, `failover_does_not_rewrite_a_long_list_of_snapshots_after_the_finalization`, `history_of_a_written_fleet_fits_while_no_controller_compacts_it`.
- **Cost.** One status request for each MiB written. A read of a record with a separate list takes two requests, and a controller holds each such list a second time. A listing has 128 values in a page instead of 2,000.
