# The speed targets

Each row has a target's last figure. [Performance](../docs/performance.md), [scale](../docs/scale.md) and [earlier-figures.md](earlier-figures.md) have the methods.
Figures without an asterisk are of 6d7faaf8 or its storage engine. Later commits added one read of a table page to unlogged installs, which was not timed. An asterisk marks an earlier build.

## The tail

| target | last figure | remaining bottleneck | tried designs |
| --- | --- | --- | --- |
| 600 volumes on one disk: resync p99 of 10 ms five times, redundancy in 15 s | **150, 811, 2,884 ms; 22 to 61 s.** On a device in memory, 8.6 ms and 8.5 s, once | [The host throttles the disk](host-disk-limit.md), and each byte is written twice | [slack](checkpoint-slack.md), [rate](checkpoint-rate.md), [one copy](second-copy.md), [installs](unlogged-installs.md) |
| The same, capped at 410 MiB/s: 10 ms or twice the healthy p99 | 10.6, 11.3, 7.2 ms against 5.4, 8.5, 340\*, after an outage of only 15 s. **Not shown for 60 s** | The guests need about 300 MiB/s | [the pacer](latency-first-pacer.md) |
| 900 nodes on tmpfs: resync p99 of 10 ms | **12.0**, 7.3, 6.2 ms | The cores, while [all nodes checkpoint together](fleet-cpu-comparison.md) | [the return](rack-failure-and-return.md) |
| The same: 15,000 writes/s at 10 ms | 4.5 to 4.9 ms for 6 s, but **24, 19** and 6.2 at 12,500 | The same | [announcements](deferred-announcements.md) |
| The same: 50 ms at the failure | 17 to 20 ms | | |
| 900 nodes on one disk: 10 ms, or 1.5 times the probe | **Not measured since 6e9e929's 310 ms** | Then the commits of announcements, which are gone | [announcements](deferred-announcements.md) |
| A sparse write: 1.05 commits, 6.2 segments, 1 and 7.5 wake-ups | 0.98, **6.7, 2.0**, 3.8 on tmpfs\* | Delayed ACKs; one wake-up for the request and one for its replies | [wake-ups](sparse-write-wake-ups.md), [links](sparse-links.md) |
| Other traffic: resync p99 of 10 ms | 4.2 to 7.3 ms in five cases; `stream` **10.2**; `bulk` **168**\* | One disk takes six bytes for each | [bulk writers](bulk-writers.md) |

## Throughput

| target | last figure | remaining bottleneck | tried designs |
| --- | --- | --- | --- |
| Catch-up ratio: 30 on tmpfs; 80% of a disk's limit | **20**\*; on a disk **not measured since 6e9e929's 4** | The nodes' start and the pacer's ramp; the latency target | [catch-up](catch-up.md), [the pacer](latency-first-pacer.md) |
| Blank rebuild: 2,000 MiB/s on tmpfs; 70% of a disk | **912 and 1,166; 52%**\* | The image's inode lock, then the target's shard | [installs](unlogged-installs.md) |
| Against the mirror: uniform 3, Zipf 5, depth 1 1.4 | **2.2, 2.2, 1.2**; 2.4, 4.0, 1.1\* on a faster disk | Uniform: 83% of the disk's random writes. Zipf was not profiled. Depth 1: the commit's write, inode and flush | [the engine](checkpoint-rate.md), [one disk](shared-disk.md) |
| 1 MiB overwrites 2, first writes 1.5 | **0.96, 0.58** | The second copy | [one copy](second-copy.md), [bypass](log-bypass.md) |
| Reads: 4, or 90% of the disk | **1.6, 70%**; 94%\* on another disk | Not profiled on a disk | [threads](offload-threads.md) |
| 21,000 writes/s for each core | **17,500**\* | The kernel has over half of a flat profile | [CPU time](data-path-cpu.md) |
| One volume: 150,000 writes/s over NBD, 250,000 over vhost-user, 400,000 reads/s | 133,000 to 157,000; **99,000 to 152,000; 245,000**\* | Replication's round trip; the gateway's shard completes each read | [threads](offload-threads.md), [vhost-user](vhost-user-blk.md) |

## Separate machines

[fleet-runs.md](fleet-runs.md) has the bottlenecks. All figures are of earlier builds.

| target | last figure |
| --- | --- |
| p99 over the probe's: 1.15 when healthy, 1.3 in the resync | 0.9 and **1.2**; 1.2 and **1.6** |
| No loss in power cuts and partitions | None in two runs |
| Catch-up ratio of 20; a rebuild that gets faster with the fleet | **At most 3.4; 16 s on 9 nodes, and 23 to 28 on 90** |
| `cluster status` in 200 ms with 2,700 nodes | 200 and 164 ms, mocked |
