# The second copy of a write stays

## Problem

On one shared disk, 143 MiB/s of replicated guest data became 290 to 320 MiB/s at the device, and the resync's p99 was missed when the disk throttled.
First writes of 1 MiB had 0.57 times the QEMU mirror's rate, against 1.1 in an earlier study.

## Where the bytes go

`scripts/measure-rack-outage disk --healthy 60s`, in its last 10 healthy seconds, from the `mirrorvol_storage_file_*` counters. The machine was busy, which merges some commits.
The last row is the device's total less the others, so it includes etcd and the probe.

| source | MiB/s | writes/s | syncs/s |
| --- | --- | --- | --- |
| log: blocks | 143 | 4,590 | 4,590 |
| log: entries and their padding | 18 | | |
| images | 132; 86 to 102 in the 40 s before | 5,929 | 62 |
| checksum tables | 1.0 | 11 | 1 |
| table journals and digest pages | 1.5 | 87 | 1 |
| checkpoint frames | 1.8 | 13 | 1 |
| ext4 without a journal: mostly the log's inode | 24 | | |
| the device | 321 | 18,708, with 3,262 flushes | |

The two copies of the data are 86%. A log record of less than a page would rewrite a physical sector that holds a synced one, and no interface avoids the inode. So only the second copy can go.

## Overwrites

A torn write in place leaves neither version, so a replica needs the old or the new bytes elsewhere. That is the log, or a block map.
A complete map loses the raw image, and [fragments it](log-bypass.md#what-a-safe-bypass-would-need). A bounded one, which a clean stop could undo, saves a copy only if the block is overwritten while it is mapped.
A model of the cloud preset, with 60 replicas of 1 GB and 1,000 s, gives that share. The columns are a node with the busiest volume, and two others.

| mapped or logged data | bytes that still reach their home, for each written one |
| --- | --- |
| 48 MiB | 0.90, 0.95, 0.96 |
| 96 MiB | 0.87, 0.93, 0.94 |
| 768 MiB | 0.70, 0.81, 0.84 |

Eight times the window saves 5 to 9% of the two copies, and less on larger volumes. It was not built.

## First writes

Commit d2a31328 builds them, and 6236dd34 removes them. A large write into a zero region goes to the image, and its batch is committed afterwards.
Unlike the [earlier design](log-bypass.md#second-attempt-only-into-holes), its entry takes its log position at once and reserves the space of its blocks there. So no queue precedes the log,
a checkpoint or deletion needs no further wait, and a full file system only moves the blocks into that space. The storage tests found no loss; two of its own missed their expected share of direct bytes. The simulator did not run on it.

| case | logged | written once |
| --- | --- | --- |
| 1 MiB first writes through NBD, MiB/s; idle machine, alternating, with earlier checkpoints too | 292, 237, 190 | 327, 283, 263 |
| the device's bytes for each guest byte | 6.0, 6.1, 6.2 | 3.7, 3.7, 3.8 |
| ten engines, the cloud preset's sizes, from 64 KiB on, one run each on a busy machine: blocks for each block | 2.23 | 1.84 |
| the same: requests and flushes for each write | 3.32, 0.83 | 3.57, 0.92 |
| the same: p99, ms | 6.5 | 7.6 |

**It was removed because the image then holds a retained write's only local copy.** After a crash, one corrupt or lost block leaves a member that cannot replay its last writes, which only a damaged one may.
Today that fault costs one block. The simulator's oracle forbids the difference, and rightly so.

The main job would gain little. A direct write takes two syncs in sequence, and holes run out: in the model, large writes into holes are 27 to 50% of the bytes in the second minute, 13 to 31% after ten, and none on a full volume.

## There was no regression

The earlier study's commit and a later build alternated on one idle machine, each followed by the mirror. Cells are MiB/s of `scripts/benchmark --size 640M`, row `first`.

| build | mirrorvol | the mirror | device bytes for each guest byte |
| --- | --- | --- | --- |
| 6e9e929 | 317, 213, 114 | 257, 397, 294 | 6.3, 6.4, 6.4 |
| later | 206, 284, 212 | 231, 300, 240 | 6.4, 6.3, 6.4 |

The old build alone gives ratios of 0.39 to 1.23. Where the device's bytes are the limit, the ratio is 0.47. Where the host's allocation of new blocks is, the log is cheap and the ratio is near 1.
The goal of 1.5 would need 1.5 times the device's rate of first writes wherever the mirror reaches that rate.

## Wrong guesses

- I took the deletion of clients' direct writes for the regression. The earlier study's commit already lacked them.
- I expected tables, journals and frames to matter. They are 1.3%.
