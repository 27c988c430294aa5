# Why 600 volumes on one disk miss 10 ms

## Problem

The resync's write p99 in `scripts/measure-rack-outage disk` was 397, 16 and 8.7 ms, after [three changes](checkpoint-slack.md) of the checkpoints. The probe was as slow, but it shares the disk, so it
[cannot say](measuring-the-tail.md) whose fault that is.

## Where the slow writes wait

Four runs of 6bbc9bbe on an idle machine. The second and fourth had the production sizes: logs of 512 instead of 273 MiB, and 320 instead of 192 MiB of memory.

| | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| write p99, ms: healthy (the probe) | 9.9 (7.9) | 28 (14) | 14 (8.1) | 4.6 (2.9) |
| resync | 270 (156) | 44 (27) | 3,604 (1,491) | 770 (319) |
| its mean, ms: `replication`; `commit`; `node_queue` | 12.4; 10.2; 0.01 | 5.6; 4.2; 0.01 | 249; 191; 0.08 | 29; 23; 0.01 |
| the device in the resync's first 5 s: MiB/s; mean wait, ms | 529; 0.4 | 554; 0.5 | 452; 0.5 | 421; 0.4 |
| in its worst 5 s | 270; 4.0 | 218; 2.1 | 222; 19 | 277; 5.2 |
| the write p99 of the first 5 s | 10.4 | 9.7 | 9.9 | 9.6 |

The time is in the log's commits. The device completes half as many bytes in the slow seconds as in the first ones, at four to forty times the wait, so its speed has changed and not the load.
Run 2 had 22 to 43 ms in its first 20 s, before any resync, at 138 to 186 MiB/s. The logs alone write about that much.

## The disk without mirrorvol

On a machine of the same kind, fio overwrote one file of 8 GiB at 1,050 to 2,020 MiB/s for 50 s. A file of 30 GiB fell from 1,100 to about 400 MiB/s after 16 GiB, and later to 154.
So the limit follows the amount of distinct data, which fits a write-back cache on the host. One run of the case writes about 15 GB of distinct data.

fio then replayed the case's traffic on an idle machine, once for each row. 30 jobs each wrote a prewritten log of 273 MiB, with `--direct=1 --sync=dsync --rate_iops=200 --rate_process=poisson`
and `--bssplit=8k/50:12k/15:20k/10:36k/5:68k/12:132k/8`. 30 more wrote the same sizes less 4 KiB at random into preallocated files of 500 MiB, with `--fdatasync=200`.

| image writes, MiB/s | seconds | device, MiB/s | p99 of a log write, ms | of each 5 s |
| --- | --- | --- | --- | --- |
| 0 | 50 | 167 | 8.5 | 1.0 to 19.5 |
| 115, as the guests cause | 80 | 280 | 16 | 0.9 to 27 |
| 250, as with a resync | 50 | 344 | 46, and only 3,700 of 6,000 writes/s | 2.5 to 314 |

These figures flatter the disk: they are of one write instead of the slowest of three, without skew or bursts, and a late job queues nothing.

## mirrorvol without the host's disk

6d7faaf8 ran once on ext4 without a journal, on a loop device backed by 35 GiB of tmpfs. The p99 was 3.5 ms when healthy and **8.6 ms in the resync, with full redundancy in 8.5 s**, at 614 MiB/s.
That meets both targets, but it is one run of the five.

## Decision

No pacing was changed. Three durable copies, each written once, already have seconds above 10 ms on this disk, so no design would pass five consecutive runs reliably.

mirrorvol's own share is the size of the miss. It [writes each byte twice](second-copy.md), and a checkpoint that has used its slack runs at full speed, so a throttle of 10 s becomes a queue of seconds.
Checkpoints that read their blocks back from the log would extend that slack. They were too large a change for the release.

## What else was found

- Local clusters limited a node's memory to 192 MiB, so the measurements of the "overlay of 320 MiB" in [checkpoint-slack.md](checkpoint-slack.md) never had it. The limit is now the default. Runs 2 and 4 show no gain from it.
- Three earlier runs on the loop device failed. One with 40 GiB timed out, while the host withheld 804 s of CPU time. Two with 21 GiB, one of them capped at 410 MiB/s, had a healthy p99 of 3.3 and 3.7 ms.
  Their resyncs never finished, 77,000 requests failed, and the p99 was 0.6 to 10 s before that. By calculation that file system was full; I did not keep the errors.
- In the [release's comparison](../docs/performance.md#a-racks-outage-on-one-disk), 6e9e929 had a lower resync p99 in each of the three rounds, within a spread of 25 times. It ejected 15 to 179 replicas in the resync, and 6d7faaf8 none. These runs show no gain in that p99.
