# Thirty nodes on one disk

## Problem

With 30 nodes, 600 volumes and 2,000 writes/s of mixed sizes, the healthy write p99 was 9 to 21 ms, and `/proc/diskstats` showed 11 writes for each client write.
The goals were 6 ms, and 1.2 times the minimum number of requests. **On 8 cores the p99 fell, and still misses its goal.** One run of the test cluster on 32 idle cores, with the other crates' changes, had 5.1 ms while healthy and 47 ms during the resync.

## Method

One virtual machine with 8 cores and a virtio disk without FUA, ext4 without a journal. `latency_floor` had a p99 of 1.0 ms on it, in a quiet minute. It differs from the test cluster in three ways:

- The daemons take 4 to 6 of its 8 cores, so threads wait for a core. The figures above came from 32 cores.
- It has 24 GB, so the logs had 128 MiB. A full checkpoint then comes about every 8 s instead of 20 s.
- Its host was noisy: the same binary's CPU time varied by a third. Only alternating runs compare.

"Cluster" is `mirrorvol bench --preset cloud --rate 2500` for 25 s. "Engines" is `storage_bench` with the same disk load and no network, for 20 s, and its latency is one commit's.
Requests were attributed with the `block`, `iomap`, `ext4` and `io_uring` tracepoints.

## Where the requests go

For each client write, in a trace of 4 s of the cluster:

| request | count | minimum |
| --- | --- | --- |
| log write | 2.8, of which 0.2 hold no block | 3, less what shares a commit |
| flush, which `diskstats` counts as a write too | 2.8, merged into 2.2 at the device | the same |
| the log's inode, since its modification time changed | 2.1 | 0 with a file system journal; `latency_floor` pays it too |
| image write | 0.8 in that trace; 1.2 to 2.4 in the engines' traces | 3, less what the overlay absorbs and the block layer merges |
| stamps, tables, index, reserve file, other metadata, etcd | 0.3 | 0 |

So a log followed by writes in place needs 9 without any merging, and about 11 on this file system. The cluster has 9.7 with full checkpoints, and 10.5 to 11.2 while they are still small (below).
That is within 1.25 times the 9, but 1.3 to 1.5 times the 7.5 that the measured merging would allow. The difference is mostly the inode. `lazytime` did not remove it.

## What makes a commit slow

| cause | evidence |
| --- | --- |
| The first touch of the overlay's memory | A worker ran for 20 ms without preemption for each chunk of huge pages, and took a quarter of the engines' CPU time. Seconds with a p99 above 6 ms ended when the overlays stopped growing: after about 12 s, and after 7 s with an overlay of 32 MiB |
| Waiting for a core | In the cluster, most of the slowest 1% of commits' time came after the disk had finished: 4.9 of 9.6 ms |
| Stalls of the whole device | 25 ms, a second apart, for all requests. No request of the guest preceded them |
| Passes over an overlay | A checkpoint's start and its end each stopped the node's thread for 6 to 10 ms |

## Changes

Each cell lists the runs' p99 in ms. The cluster's are for the first 15 s and for the rest.

| change | before | after |
| --- | --- | --- |
| Small pages, engines | 6.1, 6.4 | 5.8, 3.6; prefaulted by a worker: 4.6, 4.1 |
| The same, their p99.9 | 18, 17 | 11, 10; prefaulted: 9, 10 |
| Small pages, cluster | 49 and 37 | 19 and 13 |
| Checkpoints that grow from 8 to 16 MiB, cluster | 13 and 19; 22 and 19 | 7.6 and 6.0; 13 and 9.3 |
| The release's start against all of it, other crates' changes included, on a busier host | 100 and 56; 75 and 27; 438 and 266 | 143 and 32; 154 and 27; 36 and 13 |

- **Huge pages only above 100 MiB/s.** With small pages alone, 1 MiB overwrites fell from 480 to 305 MiB/s. A fast stream converts the chunks that a slow one left.
- **A ramp of checkpoint sizes** (b1fee3d; removed again, see `main-job-measurements.md`). It costs 10% more device writes while it lasts, which is some minutes. A permanently small overlay was as quiet (2.9 ms for the engines), but wrote 15% more bytes and would do so for good.
- **Overlays are planned and dropped in parts.** One replica's overlay is still planned in one step. Not timed by itself.
- **An `Advance` without a new acknowledgement waits up to 1 s** for another commit. Two of them follow each write to a quiet volume. Here all commits without blocks were 6%, so it was not timed.

In the last row the host stole up to 1.35 cores, and the first 2 s had a p99 of 91 to 348 ms in both builds. The build of the row above had 18 and 36, and 130 and 178, in those minutes.

One outage of 20 s, with logs of 256 MiB, was repaired in 10 s, with a p99 of 71 ms from the rack's return on. The goal of 10 ms is missed on this machine.

## Wrong guesses

| guess | result |
| --- | --- |
| Stamps, syncs, the index and the reserve file make the 11 | They are 3% of the requests. The ramp adds to them and lowers the p99 |
| Nodes that checkpoint together are the cause | A random size for the first checkpoint alone gave the engines 4.3 ms, against 4.1 to 4.6 |
| Checkpoint steps of 96 KiB instead of 256 KiB | 3.9 against 4.3 ms, with 20% more CPU time. Not kept |
| Completions on one core's kernel workers are the limit | The thread-pool backend avoids them, and had 12 ms |
| A window of 4 MiB, or steps of at most 512 KiB, raise the saturated rate | 19,600 and 21,300 writes/s against 24,700, one run each |

## Saturation

Three nodes and 8 full volumes of 640 MiB, through `mirrorvol bench`, for 10 to 15 s. Release 0.1.0 was built with link-time optimization, and this build without.

| | 0.1.0 | now |
| --- | --- | --- |
| 4 KiB writes/s | 19,100, 19,000, 17,400 | 24,700, 20,500, 16,400, 20,500 |
| the worst second's p99 at 70% of that, ms | 15, 25 | 98, 12, 18 |
| 1 MiB overwrites, MiB/s | 420, 368, 437 | 385, 208, 302, 286 |

Earlier, without the passes in parts, 4 KiB writes had 17,900 and 18,300 against 26,000 and 24,900. **The 10 ms and the overwrites miss their goals.**
The overlays of the last run were in huge pages. One run before all of these changes, and before others in the gateway, had 480 MiB/s, so a regression is possible and was not bisected.

Traces of the 4 KiB writes in both builds show the same commit: 133 KiB in 2.5 ms, because its data, its inode and its flush each wait behind about 42 image writes at the device.

## Installs

`storage_bench --install`, one node, one run each, before the changes above. Neither path was changed.

| case | result |
| --- | --- |
| scattered blocks into sparse images of 200 GB | 29,400 blocks/s at 59 us of CPU. `fallocate` takes 20% of it, the write 16%, and the conversion of each extent 9% |
| sequential, into holes | 681 MiB/s, with 1.08 bytes written for each byte. No thread was busy |
