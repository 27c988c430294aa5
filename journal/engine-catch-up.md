# What a block costs the storage engine

## Problem

A returning node must store 20,000 scattered blocks/s at about 40 us of CPU each, and a node at peak load wrote 4.6 times its guests' bytes, against a goal of 3.

## Method

`storage_bench`, which has no network, on virtual machines with ext4 (no journal, `discard`). CPU time and I/O are the whole machine's. Variants alternated, and each figure is one run of 5 to 12 s.
That is shorter, and often fewer runs, than a sustained figure needs. Machines differ between the tables.

## The table backlog

The [backlog](digest-tree.md) by itself, one node on 2 cores:

| workload | 0.1.0 | with the backlog |
| --- | --- | --- |
| scattered installs into 20 sparse replicas of 200 GB: blocks/s | 12,100 | 24,700 |
| CPU per block, us; bytes written per byte | 109; 3.09 | 52; 2.13 |
| 1,000 writes/s to the same replicas: bytes written per byte | 4.49, 4.57 | 3.41, 3.38 |
| uniform writes to 8 full replicas of 400 MiB: writes/s | 55,000, 55,200 | 54,400, 64,800 |
| sequential installs, before direct writes: MiB/s | 1,129, 1,143 | 1,030, 982 |

The kernel takes two thirds of the remaining 52 us, mostly to allocate one extent for each block: `fallocate` alone is a quarter. Full replicas do not pay that.

Those runs end before the backlog fills. The steady state needs a backlog that is scaled to the tables: 400 KiB for 20 full replicas of 800 MiB, as 96 MiB is for 4 TB. The page cache was dropped every 0.3 s, on 8 cores.

| scattered installs | blocks/s | CPU, us | bytes written per byte |
| --- | --- | --- | --- |
| 0.1.0 | 30,800, 36,600, 29,100 | 33, 26, 34 | 2.55 |
| backlog not full | 30,200, 31,300 | 30, 27 | 2.04 |
| steady state, first version | 21,600, 21,100 | 40, 39 | 2.43 |
| steady state, several merges at once | 27,900, 27,500 | 37, 36 | 2.42 |

**The steady state was a third slower than 0.1.0, and no short run showed it.** A merge's whole cost filled the checkpoint's window, so merges ran one batch of pages at a time.
It is still 5 to 25% slower here. These small tables favor 0.1.0, whose checkpoints get 1.5 entries into each page; with 4 TB they would get one, as in the first table. Full replicas of 200 GB were not measured.

## A checkpoint's fixed cost

Two planted bugs survived once the digest tree existed: no sync between a file's blocks and its stamp, and no pending stamp in an unmerged table. Both had prevented old blocks that now fail their checksums.
Removing them leaves one flush for each changed replica instead of five. With frames sharing writes, 200 replicas under 16 KiB writes went from 17,600, 17,300 and 18,300 writes/s to 19,800, 19,600 and 19,900, and from 18 to 14 us per block.

Skipping unchanged lineages, the limit of 32 background reads, and pausing recovery only on a busy device were not timed by themselves.

## Three nodes on one disk

Uniform 4 KiB writes to full replicas, per node, on 32 cores:

| | 0.1.0 | now |
| --- | --- | --- |
| closed loop, writes/s | 29,900, 25,800, 25,900 | 24,900, 28,100, 27,000 |
| at 70% of that, p99 in ms | 8.7, 3.7, 6.6 | 6.5, 6.5, 6.8 |
| the worst second's p99 | 11.1, 5.8, 15.0 | 9.6, 12.2, 9.6 |

Nothing changed, and little can. Each write is one device request and 8.3 KiB. At 8 us for each request and 2 GB/s, that allows 81,000 writes/s in all, which is what the three nodes do.

## Not built

- **A smaller commit.** One write takes a page for its header and one for its block. A header of 512 bytes would lower the 3.4 to about 2.5. But 8,000 durable writes of 4.5 KiB took 1.32, 1.43 and 1.35 s, and of 8 KiB 1.28, 1.24 and 1.30 s.
  The device's physical sector is 4 KiB, so it would write as much, and would rewrite the end of the previous commit. The goal of 3 is missed.
- **Scattered installs past the log.** A torn one destroys the block of a replica that may yet be the last, so it needs an intent record and verification in recovery. By the costs above the log is 2 of a block's 12 us.
