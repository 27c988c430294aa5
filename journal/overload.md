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

## The onset of an overload, and silence within one

A disk that was capped at 410 MiB/s still caused 38 false ejections, and a silent node took up to 12 s to eject. Every measure of overload needed answers, so it came after the first stall,
and the gateway could not tell a queue from silence.

| option | result |
| --- | --- |
| A busy node sends heartbeats | Not built. It needs a message, adds packets to an overload, and says nothing on a congested link, where the node is idle |
| The wait that a third of the nodes share | Not built. Too few nodes have a write in the first 20 ms |
| **The wait that all replicas of one volume share, while it lasts** | Chosen. No failed rack causes it, and one write shows it. It replaces the rule that stalled no node while all replicas of one of its volumes were overdue |
| A ping in the session, or `TCP_INFO` | Not built. A node under backpressure reads no request, and a paused process still acknowledges segments |
| **A ping on a new connection, which the node closes** | Chosen. It needs no new message, so older nodes answer it too |

| change | case | before | after |
| --- | --- | --- | --- |
| the shared wait | nine nodes on a disk below the load: false ejections in two pairs of runs | 14; 17 | 1; 0 |
| the same | the model's overloaded fleet: generations in 30 s | 6 to 10 | 0 |
| pings | time to eject a paused node: that disk; a link of 150 Mbit/s; the model with a queue of 2 s | 6.5; 2.7; 10.0 s | 1.9; 1.4; 5.1 s |
| ticks at an eighth of the timeout, from 5 to 40 ms | the model: ticks for each write at a median latency of 90 ms; of 2.5 s | 3.3; 56 | 1.0; 7.3 |

The real runs were on a loaded machine. The remaining ejection came at a timeout of 22 ms, before any write had waited for all replicas.

- **Counting every shared wait of 10 ms** made the heavy-tailed fleet eject a silent rack in 123 to 147 ms, against 92 to 136. A wait now counts only above the fleet's usual lag, and the pings
  fill the second half of the timeout instead of following it: 91 to 154 ms over 12 seeds.
- **One pause extended a slow node's hold time by all of it.** A seed of the model then kept a node out for 53 s, although it paused for under 1% of the time: 3.9% of the volumes were degraded.
  That now takes two pauses in close succession. The full-size run had replicas out for 76 s at the 90th percentile, probably in part for this reason.

## A guest that outruns a resync's target

A guest at depth 128 saturated its two members with 4 KiB writes, and an equal target joined at its fifth attempt, after 18 s. With 1 MiB writes it joined at the second, after 4 s. Each attempt keeps its copy, so a later one is short enough.
A target that is always slower never joins. Only slowing the guest would change that, which the design forbids, and a larger backlog would let ten such volumes overflow a link's queue.

## A resync that made no progress under overload

Writers may keep a checkpoint up to 20% behind its schedule, and installs waited from 14% on. So sustained overload stopped every resync, even an urgent one, whatever the pacer allowed.
Installs now earn a quarter of the written bytes as a credit, and get their turn before the waiting requests when backpressure ends. The work in flight also covers two round trips at the minimum rate.

Nine nodes on a disk below the guests' load copied 6 MiB in 25 s, 9 MiB with that window, and 23 MiB with the credit, in one run each. That is near the pacer's minimum, which the latency target still imposes.
