# What a write costs a node

## Problem

On sparse links a node needs two wake-ups for a write, one for the request and one for the commit. It took 3.5 to 4.9, and every wake-up runs with cold caches.

## Method

The shape of [sparse-links.md](sparse-links.md), with 111 writes/s for each node, on an 8-core virtual machine with ext4 (no journal, no FUA). The counts are the voluntary context switches
of all node threads for each guest write, so of three replicas. Each figure is one run of 7 to 10 s.

| | tmpfs | disk |
| --- | --- | --- |
| before, 18 nodes | 14.7 | 12.3 |
| the node's changes below, 18 nodes | 6.6 | 10.8 |
| those, and no prompt `Advance` from the gateway, 90 nodes | 3.5, and later 3.7, 3.8, 3.7 | 6.9, 7.3 |

The node's changes were measured together. The counts for each thread separate them:

| cause | change | wake-ups saved for each guest write |
| --- | --- | --- |
| A step that did not publish the status armed a timer of 20 ms. A timer that was no longer needed still fired | Readers lock the node and take their own snapshot. The timer is replaced whenever the deadline changes | 1.5 on the disk |
| On tmpfs io_uring gives each transfer to an io-wq thread | Transfers of up to 64 KiB on tmpfs are plain system calls | 3.4 in io-wq, and about as many in the shard |
| The `blocking` crate's threads wake twice a second and then exit, with their rings | A pool that wakes the most recently used worker, and keeps it for 10 s | 0.1; an idle node has 0.5 a second instead of 2.3 |

An idle node wakes 9 to 10 times a second instead of 12 to 13. Its CPU time is unchanged, 1.0 to 1.2 ms a second. Two thirds of the rest are the etcd client's timers, each of which
tokio's timer wheel turns into two wake-ups.

## Wrong guesses

- **`RWF_DSYNC` makes io_uring use io-wq.** Not on ext4: 0.02 wake-ups for each write. The kernel's `dio` worker issues the flush.
- **The eventfd costs a wake-up.** The completion interrupts `epoll_wait`, and a second call returns the eventfd without sleeping. That costs about 20 us.

## A write's time in the node

Medians of 300 writes at 100 writes/s, from system call tracepoints, in microseconds:

| | node | `latency_floor` |
| --- | --- | --- |
| from the request's `recv` to the write's system call | 102 | 9 |
| from the commit's wake-up to the reply's system call | 45, and a second `epoll_wait` | 7 |

**That misses the goal by about 150 us.** The profile is flat: no function in user space has 2%, and trivial ones such as `clock_gettime` cost as much as the decryption. So the time is probably
cache and TLB misses. Huge pages for the code are untried. A commit also has one more hand-over than the probe's write, through the `dio` worker, which a blocking write would avoid at the price of a stalled shard.

## Background work

The longest steps of the shard, in thread CPU time, with 20 volumes of 200 GiB at 3,000 writes/s and a resync, in one run on an overloaded machine:

| work | longest step |
| --- | --- |
| planning a checkpoint of 24,000 scattered blocks | 10 ms |
| collecting the overlay's edits for the digests of a whole volume | 4.4 ms |
| a backlog of 64 requests | 2.5 ms |
| submitting the reads of a resync | 2.1 ms |

A commit now has an `io_uring_enter` of its own before such reads, since the kernel dispatches none of a call's requests until it has prepared all. That was not timed.
The first two happen once for each checkpoint or resync, and are not split.

Disk threads, with `storage_bench` on 2 cores at 15,000 scattered writes/s. CPU time is the whole machine's for each block, one figure for each run:

| variant, none kept | CPU, us | p99, ms |
| --- | --- | --- |
| 2 threads instead of up to 64 | 84, 84 | 5.6, 9.4 |
| one thread at a time in `fallocate` | 87, 84 | 5.0, 9.3 |
| `SCHED_IDLE` | 87 | 4.2 |
| `SCHED_BATCH` with a slice of 10 ms | 110, 86 | 25, 5.3 |

The runs of the unchanged code hit a bug of the benchmark, which slept through due writes; the partial one took 91 us. No variant stands out from the noise.
`fallocate` stays, because it lets the device merge a step's scattered blocks into one request.

A resync's target without a network (`storage_bench --install`, 20 sparse replicas of 200 GB, 2 cores, one run) stores 27,700 blocks/s at 59 us each: 27 in the disk threads,
20 in the engine's thread and 10 in the kernel's workers. **The goal of 40 us is missed.** The 37 us outside the engine's thread are mostly ext4's work for one new extent.

## Against release 0.1.0

Three nodes on the same machine, in alternating runs of 2 to 4 s, both built without LTO:

| | 0.1.0 | now |
| --- | --- | --- |
| saturated writes/s | 23,500, 22,200, 22,900 | 22,300, 23,700, 24,400 |
| saturated reads/s | 62,800, 58,400, 63,000 | 58,500, 60,800, 60,300 |
| writes/s at depth 1, without polling | 1,430, 1,040, 1,500 | 1,310, 1,140, 1,540 |
| with polling: median and range of six | 2,110 (1,940 to 2,310) | 1,680 (1,400 to 2,040) |
| the same, once polling continues down to a quarter of idle cores | | 2,000 (1,560 to 2,050) |

Polling had stopped whenever more than half of the cores were runnable. On 8 cores the four polling daemons are that half, so any other thread stopped them for 5 ms. Release 0.1.0 always polls.
