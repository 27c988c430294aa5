# Overload

## Problem

Behind a link of 50 Mbit/s, four guests with 32 MiB in flight each got EIO, although every replica answered. With bulk reads, healthy members lost their sessions.
On a saturated disk, 18 to 129 healthy replicas were ejected in one resync.

## EIO

| option | result |
| --- | --- |
| Any completion of the volume restarts every timeout | Reads would keep a write to a read-only volume waiting for ever |
| **A success of the request or of an earlier one restarts its timeout** | Chosen. The earlier work is finite, so the wait is too. No write failed, with latencies of up to 77 s |

## Ejections

The timeouts followed the mean latency. That is too late, since a queued request gives its sample only at its end, and it ignored reads. Congested connections also share a link
unevenly, and the whole queue forms at the slowest. So the gateway now measures the age of its queue at each answer, and tolerates three times that.

Three nodes served 4 to 12 volumes for 15 s through a token bucket with a queue of 20 ms. Each cell is one run, and counts ejections.

| Mbit/s, requests | only the fix of EIO | final |
| --- | --- | --- |
| 50, writes of 1 MiB (depth 32, then 4) | 5 | 0 |
| 300, writes of 1 MiB | 0 | 0 |
| 100, writes of 4 KiB | 4 | 0 |
| 100, reads of 1 MiB | 39, and EIO | 1 |
| 100, reads and writes of 64 KiB | not run | 0, and one resync |
| 50, reads of 4 KiB | not run | 0 |

The last column precedes the bound of 50 times the peers' latency below.

On a disk that was capped below the load, with latencies of 30 s, nine nodes had no false ejection and no failed request. Nor had 30 nodes in the capped-disk case with an outage of 20 s.

## A shortage on all nodes

With 900 nodes on a host that withheld seven cores, most replicas went out of sync and etcd failed. Busy loops on the cluster's cores did not reproduce that: they delay all nodes alike,
and caused no ejection. Pausing a changing quarter of 60 nodes, for 250 ms on average, did. The budget counts verdicts within 100 ms as one, and its timeout ends at 450 ms.
Now five nodes that answer with lags of 80 ms or more lengthen every timeout. These are single runs with 400 volumes and 6 s of such pauses.

| | ejections | etcd's CPU time, s | write p99, ms |
| --- | --- | --- | --- |
| before | 2,220 | 16.1 | 381 |
| after | 186 | 7.4 | 795 |

Guests wait longer, and the volumes keep their three replicas. The run with 900 nodes was not repeated with this rule.

## What failed

- **One sampled read for each session** showed no queue until the second sample. Each outstanding read now has its own time.
- **Repeating late reads** at another replica took 40% of a congested link: 7.2 MiB/s against 11.7. A read is now repeated later if the other replicas have queues too.
- **Counting a node's own pause as a queue.** A node that paused for 300 ms in every 400 then raised its own timeout. A wait of which one pause makes up half no longer counts.
- **Letting any queue excuse a lag** delayed the verdict on a node that is 10 ms slower. Only queues of 20 ms or more do.
- **Only queues at all replicas** missed the steady state, in which one connection has the whole queue. A node's own bulk queue lengthens its timeouts, and excuses its lags if its peers take 10 ms too.
  Without a bound, a node with a slow disk and a growing backlog then never became slow. The bound is 50 times the peers' latency.

## Cost

A node that falls silent under overload is ejected after three times the queue's delay, up to 12 s. Without a queue the timeouts are unchanged.
