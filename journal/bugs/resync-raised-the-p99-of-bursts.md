# A resync raised the p99 of bursty guests past 10 ms

- **Found by:** A tester (a model).
- **Symptom:** Beside guests with bursts of writeback, a resync raised the write p99 from 9 to 16 ms, and to 27 ms on a throttled disk.
- **Cause:** The nodes' samples missed most of each burst, each node judged by its own volumes, and one slow probe made it give up the target.
- **Fix:** [Gateways report the latencies](../shared-latency-reports.md) of all their volumes with resyncs.
- **Test:** `resync_beside_bursty_guests_on_a_throttled_disk_ends_near_the_latency_target`, `reports_cover_each_write_of_the_volumes_with_recent_resyncs_once`.
- **Cost:** A message of format 7, and a slower resync where the guests alone are near the target or above it.
