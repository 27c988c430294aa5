# Slow nodes

[One detector](health.md) has since replaced the detection described here.

## Problem

0.1.0 never ejected a member that made progress, and an ejection cost a resync. So its timeout had to be long.

## Decisions

- **Make ejection cheap first.** An ejected replica keeps its session and its writes, so a false ejection costs two etcd commits. That allows a timeout of 20 ms.
- **No replay after a reconnection.** A node that restarted may have another disk, and only the resync's audit shows that.
- **Compare nodes, not volumes.** One volume has too few samples. Lags that overlap in time count once, or a single pause of a node with many volumes would look like a pattern.

## What failed

- A deep backlog yields no completed request for seconds, and so no sample. Outstanding requests now report their lag every 100 ms.
- A node with periodic stalls rejoined between them. Halving the thresholds after a recovery cut one scenario from 68 generations to under 40.
- Under saturation the whole queue forms at whichever node is marginally the slowest, and it was marked slow. The monitor now estimates the load that it sends.
- The first detector counted every lag of 7 ms. On nine VMs without faults, three nodes had several times as many as their peers for minutes, and 32% to 44% of the writes
  were acknowledged on two replicas. Short lags now count only if they are consecutive or very frequent.
- A controller that marked a node slow left it out of each repair, and released the volume before a probe could clear the mark. Controllers no longer mark nodes.

## Goals

| goal | outcome |
| --- | --- |
| p99 under 10 ms within 1 s of a slowdown | met in 11 of 12 runs |
| a silent rack delays a write by at most 50 ms on one machine, and 150 ms on several | met in 3 of 6 runs; met |
| a killed rack delays a write by at most 25 ms | met on one machine, missed on several |
| a rejoin within 50 ms of a 100 ms pause | met |
| under 0.5% of writes on two replicas | met |
| `majority`: p99 within 1.2 times the probe's | met in 1 of 3 runs, and in the one run with a resync |

## Open

A takeover still transfers the whole lineage. The figures are in [slow nodes](../docs/performance.md).
