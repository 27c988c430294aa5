# Sparse links

## Problem

In a fleet a gateway sends each node 50 to 110 writes/s, so nothing is batched, and a write costs packets and wake-ups. With 90 nodes, 67 volumes and 3,333 writes/s,
a write took 10.4 TCP segments and 2.1 wake-ups of the gateway, against 6.1 and 0.8 in release 0.1.0. Two decisions for saturated links were the cause: an `Advance`
4 to 8 ms after each acknowledgement, and four [shards](shards.md) with links of their own.

## Design

- **The link defers `Advance`.** The coordinator emits the announcement in the pass that acknowledges a write, so it needs no timer. The link holds it, and the periodic
  `Advance` too, until its next other request for any volume, or for 50 to 100 ms. A later write of the same session replaces it. The simulator runs the same type, with one
  volume on each link, which is the longest delay. The price: the time in which a crash leaves writes that a returning member can only save grew from 20 ms to about 110 ms.
- **One link for each node, and tasks that move.** Each volume is behind a lock anyway, so any thread can drive it. Links and NBD connections run on one shard until that is
  saturated, and then on two or four. This returns to the migration of [0.1.0](threading-and-transport.md), with single-threaded runtimes instead of work stealing.
- **A gateway does not publish `is_settled`.** Only controllers read it. Each write changed it twice, and each change woke two tasks.

| alternative | why it was not built |
| --- | --- |
| A busy shard hands volumes to another, which has its own links | A session belongs to one connection, so each move needs a new session or a new message. And links that are four times as sparse need pure TCP ACKs: 6.9 segments against 6.2 |
| Choose the shard at the attachment | The load is unknown then |
| One `io_uring_enter` for the three sends | Entering the kernel and finding the file take about 1% of the samples. The rest is for each socket |

## Measurements

A virtual machine with 8 AMD EPYC cores ran all 92 daemons on tmpfs. Its speed drifted by a factor of two within minutes, so only the rows of one table compare.
Builds have no LTO, except those marked as releases. Each cell is one run of 5 s. Segments are those of the whole machine, etcd's included.

| variant | segments | gateway wake-ups | gateway CPU, us |
| --- | --- | --- | --- |
| release 0.1.0 | 6.31, 6.35 | 0.87, 1.04 | 207, 198 |
| before | 10.11 | 2.01 | 329 |
| deferred `Advance` and shared links; a shard is busy at 70% | 6.33, 6.33 | 1.89, 2.03 | 292, 287 |
| busy at 80%, no `is_settled`, no announcement timer | 6.36 | 0.97 | 198 |

The changes within a row were not timed separately. The last table alternated, and includes the node's single thread and the detector without a tick.

| variant | segments | gateway wake-ups | gateway CPU, us | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 6.25, 6.24, 6.29 | 0.57, 0.73, 0.57 | 236, 242, 233 | 1.47, 1.33, 1.38 | 6.7, 7.9, 5.6 |
| **final** | 6.33, 6.31, 6.32 | 0.64, 0.64, 0.63 | 228, 229, 229 | 1.07, 1.07, 1.12 | 9.5, 6.7, 5.2 |
| a plain TCP client with a thread for each of 90 plain servers | | | 149, 171, 170 | 0.28, 0.32, 0.32 | 0.45, 0.62, 0.60 |

**The goals of 0.6 times 0.1.0's CPU time, and of a latency near the plain client's, are missed.** That client has no NBD hop, and here a commit takes no time, so the
ratio of the latencies is the software's alone. The product's p99 includes the attachments at the start of the run.

## Roofline

A write needs four receives and four sends, one of each for NBD, and six TLS records. `perf trace` counted exactly those calls, no `EAGAIN`, and 0.4 to 0.6 `epoll_wait`.
The payload is hashed once, and copied in user space once out of the NBD buffer and once into each link's record, where it is encrypted in place.

| part of the gateway's samples | share |
| --- | --- |
| the kernel wakes the receivers, which takes an interrupt to an idle virtual core | 28% |
| the rest of the kernel, with the receivers' half of loopback TCP | 33% |
| the coordinator | 7% |
| TLS | 5% |
| tokio | 5% |
| the links' queues, deferral and balancer | 4% |
| allocation; MessagePack; `memmove`; the request meters' histograms | 2%; 1.5%; 1.2%; 0.3% |

The kernel's part alone is 0.6 times 0.1.0's total. No function of ours exceeds 0.8%: the same write takes 22 to 28 us in a dense stream, so the rest is probably cold caches.
I had expected the meters, the passes for replies that acknowledge nothing, and the encoding for each member to matter. Each is at most 2%, and they were left alone.

## What else was tried

| change | result | kept |
| --- | --- | --- |
| A shard is busy at 70%, then 80%, and the shards merge below one core in all | Sparse traffic is 60 to 75% of a core here. A burst spread it, it then cost 290 to 310 us, and so it never seemed to fit into one shard again | no: 85%, and merging assumes that spreading costs 1.6 times as much |
| `send` instead of `writev` for one buffer, and no fair queueing within one batch | About 2% of the samples before; below the noise in time | yes |
| Round the overdue timers down to multiples of 5 ms, so that volumes share them | 222, 226 and 232 us against 228, 229 and 229. At 1,000 writes/s: 2.14 and 1.97 wake-ups against 2.30 and 2.22, but 376 and 383 us against 356 and 370 | no |

The gateway's own connections carry 6.01 of the 6.3 segments. At 1,000 writes/s a write takes 8.3, and 8.0 in 0.1.0. A link then often idles for longer than the kernel's 40 ms delay of an ACK, and sometimes until an `Advance` goes alone.

## Dense traffic

Three nodes, 8 volumes of 64 MiB, `mirrorvol bench` for 2 s, alternating. The machine's 8 cores are too few for further shards to pay much; **32 cores were not measured again.**

| on tmpfs | 0.1.0 | volumes owned by four shards | moving tasks | one shard |
| --- | --- | --- | --- | --- |
| 1,000 writes/s at depth 16 | 44, 40, 43, 37 | 45, 46, 42, 40 | 40, 44, 36, 39 | 38, 39, 39, 30 |
| their gateway CPU, us | 24 to 32 | 35 to 41 | 27 to 34 | 22 to 28 |
| 1,000 reads/s at depth 16 | 53, 66, 54, 64 | 56, 63, 66, 67 | 62, 51, 64, 74 | 69, 48, 58, 60 |

| on the disk | release 0.1.0 | moving tasks |
| --- | --- | --- |
| 1,000 writes/s at depth 16 | 22.4, 18.6, 20.6 | 21.2, 20.2, 19.0 |
| 1,000 reads/s at depth 16 | 59, 50, 62 | 54, 55, 53 |
| writes/s at depth 1 | 909, 903, 979 | 1,072, 1,002, 755 |
| one volume's 1 MiB writes, MiB/s | 240, 292, 310 | 238, 277, 295 |
| p99 at depth 1, ms | 3.8, 4.0, 3.3 | 2.5, 3.1, 3.8 |
| the same beside a bulk writer | 4.8, 4.8, 4.1 | 8.7, 9.2, 6.8 |

One volume's 1 MiB writes on tmpfs rose from 456 and 463 MiB/s to 613 to 663, since three threads encrypt them again. Release 0.1.0 had 665 and 748.

**A bulk writer still triples the small writer's p99.** Its [minimum rate](bulk-writers.md) is half of what this disk can do. Release 0.1.0 meets the bound with one part in each
round trip, which would leave a bulk writer 16 MiB/s at a fleet's 4 ms. So the minimum stays.
