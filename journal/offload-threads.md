# Offload threads

## Problem

One gateway thread limited a volume to 48,000 writes/s, 75,000 reads/s and 400 MiB/s on tmpfs, and one thread limited a node. The goals are 150,000 writes/s and
400,000 reads/s for one volume, without settings, and without a further wake-up for a sparse write. [data-path-cpu.md](data-path-cpu.md) has the profiles and the roofline.

## Design

- **A task moves, with its socket.** A link, a node's connection and an NBD connection are each one future. `run_movable` polls it on its shard, and between two polls can
  give it to another single-threaded runtime, where `MovableSocket` registers its socket again. Both daemons share this, and the tasks do not know of it.
- **The busiest task leaves first.** A small writer's connection therefore stays on the shard. The thread's CPU time must confirm the overload, since a preempted thread gains nothing from another.
- **Only large batches move.** A task leaves only for its time in polls of 200 us or more, and returns without them. Sparse links have shorter polls.
- **Sequencing stays on the shard.** An offloaded task queues its batch for the coordinator. On a node it decrypts, decodes, verifies and copies, and the shard runs only the engine.
- **A node has one shard.** This replaces the fixed shards, the engine thread and the hand-over of [shards.md](shards.md).

## Measurements

All rows use fio over NBD on tmpfs, with three nodes and one gateway on one virtual machine with 32 cores. Each cell is one run of 1.5 s. Equal configurations differ by up to 25%.
Cells have thousands of requests/s, and in parentheses the CPU microseconds of the gateway and of all nodes.

On an idle machine, with thresholds of 0.7 and 0.5:

| workload | one thread | offload threads | and polling for 50 us |
| --- | --- | --- | --- |
| 4 KiB writes, one connection at depth 128 | 71 (14, 49) | 95 (28, 46) | 105 (34, 61) |
| four connections to one volume, depth 96 each | 75 (13, 44) | 173 (29, 38) | 176 (31, 40) |
| 4 KiB reads, one connection at depth 128 | 114 (9, 14) | 96 (33, 36) | 104 (48, 62) |
| four connections to one volume, depth 64 each | 130 (8, 12) | 180 (26, 25) | 179 (35, 31) |
| 4 KiB writes, 8 volumes at depth 16 | 95 (30, 44) | 105 (55, 70) | 103 (54, 73) |

On another, slower host that was otherwise idle, with thresholds of 0.8 and 0.6 and the AES-GCM of AWS-LC, two runs each:

| workload | one thread | offload threads | and polling | one gateway shard instead of four, no polling |
| --- | --- | --- | --- | --- |
| writes, one connection | 39, 44 | 74, 75 | 86, 85 | 81, 78 |
| writes, four connections | 39, 47 | 132, 140 | 130, 134 | 136, 147 |
| reads, one connection | 77, 85 | 85, 72 | 92, 75 | 77, 81 |
| reads, four connections | 85, 93 | 121, 129 | 103, 113 | 107, 110 |
| 1 MiB writes, MiB/s | 315, 358 | 735, 758 | 728, 739 | 725, 765 |
| writes, 8 volumes | 73, 84 | 87, 86 | 83, 86 | 78, 78 |
| reads, 8 volumes | 107, 124 | **95, 99** | 99, 103 | 73, 68 |
| p50 at depth 1 beside another volume at depth 128, us | 635, 522 | 668, 651 | 578, 569 | 1,516, 1,303 |

Polling gains 9 to 15% for one connection's writes, and costs about a quarter more CPU time. Commit c3e902fc has it, and it is removed. A gateway keeps four shards, since on
one a small write waits in the socket behind another volume's data.

**Both tables precede the rule on batches.** Reads of 8 volumes had become slower at 1.7 times the CPU time: a thread with small batches is busy with wake-ups, and a move adds more.
The rule was measured only on the busy machine, without polling. Its threshold is a time, so a faster processor moves tasks later.

| shortest poll that counts | 8 volumes' reads | 1 MiB writes, MiB/s | four connections' writes | one connection's reads |
| --- | --- | --- | --- | --- |
| no move | 86, 92, 138 | 328, 335, 391 | 39 | 60, 68, 89 |
| 0 | 92, with moves | 704 | 77 | 55 |
| 100 us | 90, 64 | 640, 567 | | 54, 55 |
| **200 us** | 104, 106, 107; one brief move | 702, 667, 628 | 87 | 69, 65, 69 |
| 400 us | 95 | 507 | 71 | 59 |

The machine's load fell during the last run without moves, which has the highest figures. **One connection's reads still move, gain nothing, and then take two to three times the gateway's CPU time.**

## What was tried

These ran on a machine that compilers kept busy, so only the figures of one row compare.

| design | result | kept |
| --- | --- | --- |
| Each offloaded task locks the coordinator itself, as on the shard | Four connections: 63,000 writes/s and 66,000 reads/s, against 43,000 and 76,000 on one thread | no |
| Offloaded tasks queue their batches for the shard | 106,000 and 103,000. Read data by reference was added at the same time | yes |
| `sched_yield` while polling, on a busy machine | 53,000 writes/s against 110,000 without the call: each yield gave a compiler a whole time slice | no |
| At most two batches of a connection in the node's channel, and a link's wake-up after its whole batch | Not timed alone. The first bounds what a small write waits behind | yes |

I expected the coordinator's lock to be harmless, since sequencing is 4% of the profile. But the holder also made the system calls that wake other threads, and each request's table
entries changed cores twice. Every thread spent 14 to 20% of its time in `futex`, and 6% in `sched_yield`.

A work-stealing runtime was not built again: see [threading-and-transport.md](threading-and-transport.md). Nor was a trial that undoes a move without a gain in throughput.
Three nodes gain only if all move at once, so their trials would miss each other, and a suppressed move would leave a later overload unserved.

## Checks

A build in which every task changed its thread in one of ten polls passed 108 cluster tests of clients, crashes, takeovers, migrations and restarts.
The suite itself moves tasks only where a test saturates a thread.

## Batches by their bytes

The rule of 200 us kept every task on its shard on a fast host: a link's batch ends at 128 KiB, which takes less. One build with adjustable thresholds ran three times on an otherwise idle machine, on tmpfs.
Cells have thousands of requests/s. The host stole much time in the third run. The thresholds are for leaving the shard and for staying away, and counted all bytes of a task's sockets.

| KiB in a poll | writes, one connection | writes, four connections | reads, four connections | reads, 8 volumes |
| --- | --- | --- | --- | --- |
| only the 200 us | 57, 65, 12 | 64, 76, 50 | 137, 155, 29 | 176, 178, 56 |
| 192; 64 | 89, 81, 90 | 116, 65, 68 | 147, 109, 121 | 186, 145, 151 |
| 96; 32 | 78, 78, 75 | 146, 148, 120 | 147, 113, 107 | 172, 153, 150 |
| **48; 16** | 96, 85, 76 | 144, 141, 140 | 139, 124, 126 | 167, 166, 149 |

Reads gain nothing with any threshold, and lose up to 30%. So only write data counts now, and reads have the first row's rule. A write then takes 59 to 61 us of CPU time, against 48 to 53 us on one thread.

The threshold for leaving is 144 KiB, not 48, and a link counts its queue too. That keeps a depth of 32 on one thread, where a move costs half as much gateway CPU time again.
It was compared only on a busy machine, with the load limits lowered so that tasks moved, in two runs each:

| KiB to leave | depth 32, thousands of writes/s (the gateway's us) | four connections |
| --- | --- | --- |
| no move | 16 (30), 16 (24) | 19, 26 |
| 48 | 21 (44), 20 (44) | 54, 51 |
| **144** | 17 (24), 17 (24) | 53, 59 |

**400,000 reads/s is out of reach of this design.** Even with all tasks offloaded, the gateway's shard sequences, verifies and completes each read. Its profile is flat: allocation 11%, the checksum 7%, and the request tables about 7%.
It would need reads that bypass the coordinator's thread. The rebuild of one blank replica on tmpfs ran at 920 MiB/s on the busy machine. The target's shard took 35% of the samples, and spinning on the image's inode lock at least 13%.
