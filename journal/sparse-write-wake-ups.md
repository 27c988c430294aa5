# The wake-ups of a sparse write

## Problem

After [deferred announcements](deferred-announcements.md), a write still woke the nodes' threads 9.7 times. The minimum is 3 on tmpfs, and 6 on a disk.
Each wake-up runs with cold caches: a replica's write took 450 us of CPU, against 17 us in a batch.

## Method

90 nodes on tmpfs, one gateway, 67 volumes and 3,333 writes/s. The counts are voluntary context switches of each thread, for each guest write. Builds had no LTO.
The machine's load average was 45 to 67 on 32 cores, so the counts are reliable, the CPU times roughly, and no latency. Each column is one run of 8 s.

| | start | deferred announcements | the changes below |
| --- | --- | --- | --- |
| nodes: the shard | 9.5 | 6.4 | 3.4 |
| nodes: io_uring's kernel threads | 3.3 | 2.9 | 0 |
| nodes: all threads | 13.4 | 9.7 | 3.8 |
| nodes: CPU, us | 1,630 | 1,350 | 880 |
| gateway | 2.2 | 2.0 | 2.0 |
| gateway: CPU, us | 420 | 350 | 315 |

## Changes

They were built together. The threads' counts separate them only in part.

| cause | change | gain |
| --- | --- | --- |
| On tmpfs io_uring passes each transfer to a kernel thread | Transfers of up to 64 KiB are plain system calls | 2.9 wake-ups and 174 us of those threads, and by inference most of the shard's 3.0 and 270 us. **Nothing on a disk** |
| Such a transfer signalled the eventfd, and its result came through `epoll_wait` | The driver takes it in its next poll. **Not kept** | None in two noisy pairs of runs, whose builds also differed in the offload threads |
| A write's second step armed a timer, to publish the statistics | That step publishes them | The rest of the shard's 3.0. It should matter more at lower rates |
| The `blocking` crate's threads exit after 500 ms, so each measurement of the free space created a thread and a ring | The [earlier pool](node-wake-ups.md) returns, with one resident worker | About 10 us |
| A request's overdue timer fired after its reply. tokio also wakes at the old time after a later `reset` | The reply replaces the timer, at most once in 1 ms | About 35 us of the gateway, which is near the noise, and no visible wake-up |

Three nodes and four volumes on tmpfs, three alternating runs of 2 s, before and after: 40,000 and 39,000 to 42,000 reads/s at depth 32; 1,300 to 1,500 and 2,100 to 2,300 at depth 1;
31,000 to 36,000 and 32,000 to 33,000 writes/s.

## What remains

**The gateway misses its goal of one wake-up.** A write needs one for its request and up to three for its replies, unless the thread is still awake for another.
With one shard instead of four it had 1.7 at 1,500 writes/s, before the timer's change. At 3,333 that shard never slept and got only 60% of a core, with a median of 21 ms. So the default stays.

The profiles are flat. Two thirds of the gateway's time is the kernel's, mostly the three sends with their receivers' half of loopback TCP. No function of ours has 2%.

| suspect | share | left alone because |
| --- | --- | --- |
| The saved acked position's `pwrite` | 1.0% of the gateway | a mapped file would turn a full file system into `SIGBUS` |
| Polling scrub, inspection and comparison in each pass | under 1% of the gateway | it is too small |
| A volume's control pass, once a second | most of an idle gateway's 3 to 4% of a core | heartbeats and several timeouts rely on that period |
| An idle node's 15 wake-ups/s: 9 for etcd's client and the timers of the status loops, 1.5 for those loops, 5 for the shard and its worker | 0.27% of a core | it matters only with hundreds of nodes on one machine |
| TLB misses in 28 MiB of code | not measured | huge pages [gain nothing](fleet-cpu.md) |
