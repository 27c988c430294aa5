# Shards

The [sparse links](sparse-links.md) and the removal of the node's shards, below, are [reverted](reverted-speed-work.md).

## Problem

A daemon had one I/O thread, whose links migrated to worker threads under load. On tmpfs that stopped at 125,000 writes/s. The goal is 300,000, and 2.4 times
the reads of a QEMU mirror.

Unless noted, each figure is one run of 2 to 4 s on an idle 32-core virtual machine. Machines differ by 10% or more, so only rows of one table compare.
[performance.md](../docs/performance.md) has the repeated runs.

## The gateway

Volumes share nothing, so a shard owns volumes with their links. An NBD connection negotiates on a worker and moves once, when it has named its volume.
A volume goes to the shard with the fewest: a hash of eight names would leave a third of eight shards empty. The request metrics are per shard, and the memory
pool counts in units of 128 KiB, so a request writes to no shared cache line. Neither was timed alone. The price is that one volume has one core.

## The node

Shards that own replicas would each need a log, checkpoints, a space ledger and a resync scheduler, or shared ones behind a protocol. Several logs also mean several
flushes of one device. That was not built. The engine stays single, so a request cannot reach a wrong shard and the simulator runs the same `Node`.

### First attempt: a lock

Each shard had its connections and a ring, and locked the engine once per batch, with every system call outside the lock.

| gateway shards, node shards | tmpfs: writes/s, CPU each | disk: reads/s, CPU each | disk: writes/s, CPU each |
| --- | --- | --- | --- |
| migrating links | 125,000, 74 us | 103,000, 50 us | 29,200, 105 us |
| 2, 1 | 86,000, 74 us | 92,000, 51 us | 25,800, 121 us |
| 4, 1 | 125,000, 65 us | 99,000, 61 us | 27,600, 124 us |
| 4, 2 | 150,000, 69 us | | |
| 8, 2 | 152,000, 75 us | 111,000, 91 us | 29,100, 142 us |
| 4, 4 | 130,000, 74 us | 100,000, 96 us | 26,000, 153 us |
| 8, 8 | 100,000, 92 us | | |

I expected a lock that is held for less than half of the time to be harmless. But eight shards were slower than one, with no thread more than 40% busy. My
explanation is that the log has one large commit in flight, and its completion queued for the lock behind the other shards' batches, with a wake-up for each.

### Second attempt: nobody waits

A shard that finds the engine locked leaves its batch to an engine thread, as do all shards for the next 4 ms. The shard verifies a write, copies it into the arena and
computes its log digest, so that thread reads no payload. These two changes were measured together.

| gateway shards, node shards | tmpfs: writes/s, CPU each | disk: reads/s, CPU each | disk: writes/s, CPU each |
| --- | --- | --- | --- |
| 8, 3 (on the disk: two gateways with four volumes each) | 199,000, 82 us | 82,000, 105 us | 24,300, 183 us |
| **4, 1** | | 90,000, 64 us | 28,400, 110 us |

While the disk is the limit, every further thread makes batches smaller and wake-ups more frequent. So the defaults are one shard in a node and four in a gateway.
The migration adapted by itself, and a fixed count does not. Moving whole connections off a saturated shard would, and is untried.

## Roofline

From `perf` samples at 199,000 writes/s on tmpfs:

| thread | busy | per write | bound |
| --- | --- | --- | --- |
| a node's engine thread | 92% | 4.6 us | 216,000 writes/s |
| its three shards | 56% | 8.4 us | 355,000 |
| the kernel's thread that writes its log | 28% | 1.4 us | 720,000 |
| the gateway's eight shards | 72% | 29 us | 275,000 |

The engine thread's profile is flat: wake-ups take a fifth, then come the overlay's B-tree, cache misses on requests that another core decoded, frees of that core's
memory, and the changed-block set. **300,000 writes/s needs replicas that belong to shards.** At 82 us each it would also take 25 of this machine's 32 cores.

fio alone reads 151,000 to 188,000 blocks/s from the disk at the same total depth, and 2.4 times QEMU is 143,000. In a node that serves reads, `io_uring_enter` takes 25%
of the time and sending replies 19%.

## Smaller changes

| change | result | kept |
| --- | --- | --- |
| block data goes to rustls by reference, in slices of 2 KiB | `memmove` fell from 25% of the gateway's samples to 7% | yes |
| at most one `Confirm` outstanding for each member | 0.62 sends per read instead of 0.64, counted on a busy machine; it can add a round trip | no |
| no read of the disk's eventfd, since epoll is edge-triggered | one system call fewer in each pass over the engine; not timed | yes |

The first change removes only three of the gateway's seven copies. The rest of its gain is probably that glibc uses `rep movsb` above about 2 KiB, which is slow on
that processor (AMD family 25): on a newer one the same code spent only 7% there before the change.

## Polling

Polling saves a third of the latency at depth 1, but a gateway shares its cores with guests. A shard that wants to poll now reads the number of runnable threads from
`/proc/loadavg` every 5 ms, and polls only while they would leave half of the cores idle. It still yields its core in every iteration.

## Outcome

In three rounds alternating with release 0.1.0, eight and three shards carried 196,000 writes/s on tmpfs; twelve and four carried 143,000 in one run. With the defaults, reads rose
from 81,000 to 89,000/s, and the CPU time of a write from 115 to 127 us. Every speed goal is missed.

One volume's 1 MiB overwrites fell: 234, 356 and 213 MiB/s against 405, 388 and 166. The three low runs had a p99 of 79 to 139 ms and used under two cores, which suggests stalls
of the disk, but no probe ran beside them. The other runs are still 10% apart, probably because one shard now encrypts all three copies. The storage engine changed
between the two versions too, and the causes were not separated.

## The node's shards are removed

They were off by default, and a disk never gained from them. Three alternating runs of 2 to 4 s, with three nodes on an 8-core virtual machine:

| shards in a node | writes/s | reads/s | writes/s at depth 1 |
| --- | --- | --- | --- |
| 1 | 25,200, 25,100, 25,700 | 72,300, 64,700, 66,800 | 1,820, 1,560, 1,720 |
| 3 | 25,400, 25,000, 26,100 | 45,200, 60,200, 65,000 | 710, 1,910, 1,850 |

The gain of 60% above needed tmpfs, 15 cores and 120,000 writes/s on each node, where the fleet's peak is 1,000. Commit 6b67025 removes the shards, the engine thread and the hand-over.
Commits ee8b87f and ad72044 remove the staging and the verifier, which served only them. [node-wake-ups.md](node-wake-ups.md) continues from there.
