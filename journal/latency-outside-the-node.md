# Latency from outside the node

## Problem

On separate machines the pacers fell to their minimum: a catch-up ratio below 0.5 with 900 nodes, and of 2.7 with nine. [fleet-runs.md](fleet-runs.md) has the runs.
Writes spent 80 to 97% of their time outside the nodes, and the resync did not change that.

The first guess for the nine nodes was round trips, since the targets' rates were 80 to 440 MiB/s. The samples of the sources showed 1 to 20 MiB/s. A target mostly sees its own commits until its replicas join,
and a source sees the whole latency.

The state for a foreign cause compares the mean latency with the lowest recent one. Where the mean varies by 40% from second to second, nearly every interval is an excess.

## Options

| option | result |
| --- | --- |
| Pace by the node's own commit latency alone | Not built. It would not see a saturated rack uplink, the limit at the design point |
| A floor of four times the node's write rate | Not built. It is the minimum rate that overloaded a throttled disk before |
| **An allowance beside the feedback, with two checks** | Chosen. Its own share of the tail clears the node's disk, and the geometric mean clears links and CPUs. On a shared disk the share is near 1, so nothing changes there |

## The model

`scheduler/tests/model.rs` gained a log-normal network whose median changes by up to 40% each second, and a link of limited rate. Cells are means of three seeds before, and of six after: the p99 over the healthy one, and the total MiB/s of ten targets.

| the network's median | limit | before | after |
| --- | --- | --- | --- |
| 2 ms, a healthy p99 of 8.7 ms | none | 1.10; 242 | 1.14; 658 |
| | a link with 200 MiB/s to spare | 1.18; 60 | **1.39**; 108 |
| | a disk with as much | 1.15; 68 | 1.25; 105 |
| | that disk, in time slices | 1.31; 83 | **1.64**; 101 |
| 3 ms, 13 ms | none | 1.08; 80 | 1.11; 756 |
| | the link | 1.11; 53 | **1.31**; 108 |
| | the disk, in time slices | 1.14; 57 | 1.31; 92 |
| 24 ms, 95 ms | none | 1.09; 19 | 1.09; 451 |
| | the link | 1.10; 19 | 1.12; 118 |

The price is the p99 where the copy saturates a link or a throttle and the p99 had no room.

## Nine machines

The first version, at 719d30b3, resynced an outage of 60 s in 10.1 s, against 13.3 and 7.6 s without it, and rebuilt a node in 15.5 s against 25.3 s. Two machines had 30 to 41% steal in that run.
Quiet sources took 4 s to reach a useful rate: their allowance fell to the minimum in each gap of their work. It now rises to 8 MiB/s without work, and the model's first second went from 38 to 309 MiB/s.

A source whose own processor is stolen has a high share of the tail with or without the copy, and stays at 1 to 2 MiB/s. Subtracting its usual share was not built: a shared disk looks the same.

## What failed

- **A reference that learns whenever the rate is low.** It learned the queue that the copy had left, and the p99 on the link rose 5 to 48 times. It now waits until the allowance has been at its minimum for 0.3 s.
- **A gain of 4 per second** overshot the link: 1.8 times the healthy p99, for a third more rate. At 2.5 it was 1.7 times, once the allowance started at 8 MiB/s.
- **Pausing a gateway on one loaded machine** did not reproduce the case: 20 s to full redundancy against 17.5 s without the allowance, in one run each. There the copy raised the median by half, so the allowance stayed low.
- **Reopening the sessions of few nodes in 0.9 s instead of 2 s** gained nothing on that machine: 2.9 and 3.7 s against 3.1 and 3.0 s. It was dropped.
