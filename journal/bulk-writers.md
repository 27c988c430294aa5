# A small writer beside a bulk writer

## Problem

A bulk writer should at most double a small writer's p99, also from another gateway, and still get 125 MiB/s. Release 0.1.0 counted small writes in the
gateway, so it saw only its own, and its one part of 64 KiB per round trip left the bulk writer about 80 MiB/s.

## Design

The node sees every writer, so it detects the contention and answers a bulk write with `Contended`. The owner does the pacing. A queue in the node was designed
and not built: the held writes would already have passed through the link and the node's thread ahead of the small one, and every later request of their
session, a fence included, would have had to wait behind them.

The owner sends a part when its window is empty, and otherwise when 140 MiB/s needs one. So a fast disk gives it more, and a slow one costs the small writer
instead. Acknowledgements are its only clock, and it sends at most five parts at once, so the minimum holds up to a round trip of about 2 ms.

## Measurements

`scripts/benchmark --size 256M --volumes 2 depth1:2 bulk:5 -- --gateways 2`, on an idle 32-core virtual machine with all three nodes on one disk. The two
variants alternated. Times are in ms.

| variant | alone: p99 | beside the bulk writer: p50 | p99 | both writers, MiB/s |
| --- | --- | --- | --- | --- |
| **paced parts** | 0.66, 0.86, 0.93 | 0.74, 1.30, 1.07 | 1.71, 4.75, 2.64 | 145, 142, 143 |
| the same, and a part waits up to 1 ms for another write's commit | 0.82, 0.91, 1.12 | 1.37, 1.19, 1.52 | 5.01, 4.18, 4.42 | 142, 142, 142 |

The rate is met. **The p99 grows 2.6 to 5.5 times, so that goal is missed.**

I guessed that the parts' own commits kept both of the log's commit slots busy, and that a small write waited for one. The second variant tested that, was no
better, and was dropped. What remains is probably the device: 140 MiB/s in three logs and three images is 840 MiB/s, 40% of its sequential limit. No trace
confirms that, and nodes with a disk each were not measured.

## A rate from the latency

The floor of 140 MiB/s ignored the latency: beside two bulk writers on a saturated disk the small writers had a p99 of 168 ms, and the resync starved. Requests of 128 KiB were not paced at all.

| option | result |
| --- | --- |
| A delay-based window in the owner, as in LEDBAT | Not built. It needs no message, but knows neither the node's latency target nor whether the bulk writer is the cause |
| The resync's own `Feedback` for both, with a split of its rate | Not built. The split needs each side's demand |
| **A second `Feedback` in the node, whose rate goes to the owner** | Chosen. It reuses the probes and the model's tuning. A target of 90% offsets its 16 times higher rates, so both converge to similar ones |

The runs had three nodes on one loop device with a cgroup's limit, 500 small writes/s, and a loaded machine on which they had a higher CPU weight. Cells have the small writes' p99 in ms and the bulk writer's MiB/s.

| case | before | after |
| --- | --- | --- |
| 1 MiB at depth 8, 410 MiB/s, 12 s; "after" is a debug build | 81; 66 | 25; 45 |
| the same, 20 s | 80; 65 | 12; 32 |
| 128 KiB at 125 MiB/s, 700 MiB/s | 80; 126 | 8.8; 126 |
| 1 MiB at depth 8, no limit; "after" is a debug build | 4.9; 144 | 7.7; 121 |

- The first second keeps a p99 of 66 to 85 ms on the throttled disk: the rate starts at 128 MiB/s, twice what that disk allows.
- The third row's rate is the same, so its gain is from the parts, not from the rate. It was not traced.
- A contended bulk writer's own latencies no longer reach either `Feedback`: 2,000 fast parts per second would outweigh the small writers.
- A small write passes its own volume's paced parts. At 16 MiB/s it would otherwise wait 2 s behind a guest's 32 MiB of writeback. The owner's own writes pass nothing and are not passed, since snapshots rely on their position.
- The runs allowed a burst of 2 MiB. On 90 machines with the cloud preset, three of nine gateways then had a mean queue of 12 to 15 ms, probably from the paced bursts of hot volumes. The burst is now 16 MiB, which was not measured.
- Small writes still do not pass bulk data inside a node's log, which commits in order. The parts bound that wait.

### Other traffic

One run of each case of `scripts/measure-rack-outage`, with volumes of 64 MiB on the loop device and all 32 cores busy with other work. Cells have the write p99 in ms when healthy and in the resync.

| case | the volumes | the probe |
| --- | --- | --- |
| `plain` | 9.7; 11.4 | 9.5; 10.5 |
| `database` | 10.1; 10.1 | 7.6; 7.2 |
| `misaligned` | 10.2; 11.3 | 10.0; 7.9 |
| `trim` | 11.4; 11.8 | 8.6; 7.0 |
| `boot-storm` | 16.9; 14.8 | 9.9; 9.2 |
| `snapshots` | 13.4; 18.9 | 9.1; 9.5 |

The last two are the worst that remain. Bulk reads have no pacer, and the storm took three cores of the gateways. The resync with snapshots had not finished after 8 s.

## Bursts of ordinary guests

The cases `bursty` and `bursty-bulk` of `scripts/measure-rack-outage` showed that the rate hit the wrong volumes. One write of 256 KiB made a guest a bulk writer, so 44% of all writes were on such volumes.
Their rate fell to 16 MiB/s in every probe, and whenever the p99 was near the target for any reason. A guest that bursts at a higher rate then only queues.

A temporary trace timed each write in the gateway and the nodes. The runs had 30 nodes on one loop device and 12 cores, beside other work on the machine. Cells have the mean wait in ms of the writes around the p99.

| writes | before sequencing | to the node | for a commit slot | device | back |
| --- | --- | --- | --- | --- | --- |
| `bursty`, up to 16 KiB | 0.05 | 3.8 | 0.9 | 4.7 | 1.7 |
| `bursty`, 16 to 256 KiB | **24.6** | 2.1 | 0.3 | 1.8 | 0.5 |
| `bursty`, up to 16 KiB, in a run whose rate fell further | **60.3** | 2.8 | 0.1 | 1.0 | 0.7 |
| `bursty-bulk`, 256 KiB and more | **959** | 1.7 | 0.05 | 1.5 | 0.3 |

Small writes waited too, because only the first of them could pass the paced parts. If it overlapped one, all later ones waited.

| option | result |
| --- | --- |
| A higher threshold for bulk writers | Not built. A slow disk is saturated below any threshold that a hot guest stays under |
| A higher minimum rate | Not built. The throttled disk above needs rates of 32 to 45 MiB/s |
| **The rate applies only while large writes are outstanding for over two thirds of the time** | Chosen. A writer without a limit of its own always meets that, and so does any heavy writer on a saturated disk |

Every other contended volume has a limit of 512 KiB in flight, and a burst of 1 MiB without spacing. The owner now decides that when it sequences a part, so a report also applies to the requests that already wait.

A write passes all waiting requests that it does not overlap, including those that wait for the fetch of a partial block. The segments of one long command count as one request, which they did not before.

With this change, the changes of the checkpoints and those of the resync's pacer, a quiet machine had a healthy p99 of 9.1 ms in `bursty` and 10.4 in `bursty-bulk`. This change's own gain was measured only in the trace: the wait before sequencing of the writes around the p99 fell from 25 ms to under 1.

The first version also gave the reported rate a burst of 1 MiB. Beside two unlimited writers on a disk of 410 MiB/s, three loaded runs then kept the disk at 382 to 402 MiB/s, with a p99 of 42 to 50 ms. The former pacer had 315 and 323 MiB/s, and 11 and 23 ms.
The writers probably made up for each of the throttle's stalls, and so caused the next. That burst is 288 KiB again. Other work on the cores spoiled the p99 of the runs that should confirm it.

What remains in the tail:
- The way to the node and the commit, about 4 ms each on 12 busy cores. A shard's thread waited for a core for 2.4 ms at the 99th percentile.
- Each commit of ext4's journal stops the shards, because a write updates its file's modification time. That is a node's log, and in a local cluster also a gateway's saved positions. These waits had a median of 0.8 ms and a p99 of 11. The mount option `lazytime` should avoid them, and was not tried.
- A misaligned write waits about 1 ms for its partial blocks. A cache of those was not built.
