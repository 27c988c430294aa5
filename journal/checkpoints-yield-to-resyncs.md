# Checkpoints yield to a resync

## Problem

During a rack's resync the device took the guests' logs, their checkpoints and the copy at once. The checkpoints are the only part that can wait, and they [yielded](checkpoint-slack.md) only after commits had become slow.
The resync's pacer reacts to the same commits, so the two competed for whatever the other gave up.

## Where the device's work goes

One run of 69e044ac: `scripts/measure-rack-outage disk --healthy 10s --outage 20s` on ext4 on a loop device in memory, traced with the `block`, `iomap`, `ext4` and `jbd2` tracepoints.
It had 13 cores of a machine that was otherwise compiling, so its counts are reliable and its times are not. Its nodes had logs and overlays of 273 MiB, which `local up` gives to 30 nodes. The guests write 47 MiB/s.

| | two replicas | in the resync |
| --- | --- | --- |
| logs, MiB/s; commits/s | 108; 3,800 | 158 to 173; 5,100 to 5,400 |
| images, with a copy of about 30 MiB/s in the resync | 92 to 96; 4,000 to 4,200 writes/s | 103 to 149; 4,500 to 6,600 |
| the file system's journal, MiB/s; its commits/s | 19 to 21; 204 to 224 | 31 to 38; 336 to 366 |
| flushes/s at the device | 3,500 | 4,000 to 4,400 |
| syncs/s of images; of the watermark; of etcd | 130 to 152; 2; 28 to 59 | 191 to 286; 93 to 112; 214 to 350 |
| a commit's p99, ms | 2.4 | 6.2 |
| the slowest 1% of commits wait, in ms: for one request of over 0.7 ms | 1.5 | 3.7 |
| while the device has no request | 0.9 | 1.3 |
| for logs; images; flushes; the journal | 0.5; 0.3; 0.4; 0.05 | 1.0; 0.6; 0.5; 0.2 |
| KiB that the device writes meanwhile: logs; images | 577; 415 | 2,194; 1,121 |

I take the first two waits for threads that lack a core, the loop device's above all. That was not traced. The commit's time starts in `iomap`, so it omits a wait for the journal while the log's modification time is updated.

**Most of the healthy journal commits were the benchmark's.** Its probe opened its file with rustix's `OFlags::DSYNC`, which is `O_SYNC`. With `fdatasync` instead, nine nodes cause about 10 per second.
So earlier figures of the probe on a file system with a journal are too high, and it also loaded the measured disk.

## How long a checkpoint can wait

A checkpoint frees the log and the memory only at its end. So the unwritten data can reach half of either, and what can be deferred is that half less the usual backlog. The amounts are calculated for the default sizes, at which a node of the main job receives 4.9 MiB/s.

| option | result |
| --- | --- |
| Pause while the node reads or installs for a resync, until the checkpoint has a lag | Kept. It defers 69 MiB, and then runs at the usual 1.25 times the writers' rate, so catching up causes no burst |
| Start at a quarter of the overlay instead of half | Kept. It defers 101 MiB, and a returning node replays half as much. It doubles the syncs, so a node with many replicas still starts later |
| Read the blocks back from the log | Rejected by calculation. A full overlay takes 180 of the 192 MiB of log that one checkpoint may cover, so this gains 7%. The earlier belief that memory is the bound was wrong |
| Let the next overlay grow beyond half | Rejected by calculation. The following checkpoint would have to run at two to five times the writers' rate |
| A queue of frozen overlays, which frees the log in parts | Not built. It could defer about twice as much again, but each checkpoint's plan depends on the files that the last one has left |

## Installs

Each replica's batch of 50 ms was written with 512 KiB to 8 MiB in flight, and then synced. Each sync of new extents commits the file system's journal.
Now one write of 256 KiB is in flight while that keeps up, and one sync covers 400 ms. For 4,000 scattered blocks in 2 s of simulated time, that is at most 6 syncs and 16 requests in flight.

A fixed small window fails on a device with a latency of 10 ms, so the window grows with the age of the oldest batch. The watermark still takes one flush for each 50 ms.

## Measurements

Nine nodes and 180 volumes had the main job's load for each node, the default sizes, an outage of 40 s and a cap of 123 MiB/s, which is 410 for 30 nodes.
Each cell is one run on a busy machine, of 69e044ac and then of these changes. Both had the pacer of 69e044ac, and no run had a wrong answer.

| | `disk` | `bursty` |
| --- | --- | --- |
| the device's MiB/s in the resync | 110; 94 | 110; 99 |
| journal commits/s in its middle | 126 to 138; 37 to 44 | not counted |
| write p50 in the resync, ms | 2.2; 1.7 | 4.5; 4.3 |
| write p99, healthy | 4.5; 4.9 | 15.6; 17.2 |
| write p99 in the resync | 15; 26 | 24; 22 |
| full redundancy, s | 21.3; 21.5 | 28.4; 16.7 |

**The device has less to do, but these runs show no lower p99.** In the later `disk` run the slow writes are one event: the pacer's first doublings reached 185 MiB/s for 250 ms, and the cap stalled commits for 66 ms. The pacer then left a fifth of the cap unused.
The logs took up to twice their usual bytes in those first seconds. I infer installs that are logged, for lack of an image or because the paused checkpoint holds their blocks.

### The pause by itself

One build of 40dc1150, which has the later pacer, switched the pause by a variable. The case is `disk`, at the same scale and cap. The rows are in running order, and a second run without the pause was not made.

| pause | the machine's busy cores | write p99, ms: healthy; resync | the device's MiB/s in the resync | full redundancy, s |
| --- | --- | --- | --- | --- |
| on | 26 | 9.3; 9.1 | 96 | 21.5 |
| off | 23 | 7.7; 8.7 | 116 | 34.9 |
| on | 31, of 32 | 9.9; 33, and 20 after the resync | 91 | 29.3 |

So the pause shortened the resync by a third at an equal p99, in one pair. The last run waited for cores: its generator's lag had a p99 of 4.4 ms. No run had a burst afterwards: the device took 82 and 89 MiB/s with the pause, and 97 without.

The early start and the random first start, which is meant for [900 nodes with equal writes](fleet-cpu-comparison.md), were not timed by themselves.

## Beside bulk writers

On a disk capped at 410 MiB/s, `scripts/measure-rack-outage bulk --rate 600` had a resync p99 of 26, 199 and 381 ms with the pause, against 55 and 111 at 9bd625d9. All runs were on a loaded machine.
In the last one, the first 5 s had no write above 26 ms. I infer that the bulk writers' rate rose into the pause, and that the checkpoints then had to follow that rate. In c5a07f75, a node whose writers fill an eighth of a checkpoint each second did not pause, which gave 67, 73 and 227 ms, the last with stolen time. So that case is not shown to be repaired.
On an idle machine that commit had 17 to 19 ms when healthy and 18, 22 and 42 ms in the resync, against 14 to 16 ms and 13, 19 and 23 ms at 9bd625d9. It was reverted: its gain is unproven, and its timing made [two seeds](open-seeds.md) fail that are not fixed.
