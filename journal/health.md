# One detector for stalled and slow nodes

## Problem

Stall timers in each volume and a `NodeMonitor` in each gateway both ejected. On 90 machines without a fault, 2.3% of the volumes were on two replicas.
In eight minutes there were 212 slow verdicts, which by estimate explain 470 of the 624 ejections, at 14 s each. So slow verdicts cost the redundancy, and stalls cost the generations:
pauses of 120 ms that rotated among three nodes gave 300 in 30 s. Every busy volume also woke up every 5 ms.

## Decisions

- **Lag is measured against the second fastest replica**, not the fastest. That is what an ejection would save. Two slow nodes of one volume hide each other, and ejecting one would gain nothing.
- **Slowness needs duration.** Six late requests in a row take 75 ms on a link with 80 writes/s. Now seven intervals of 100 ms must be mostly late, or pauses must block guests for over 8% of the time.
- **One stall verdict serves all volumes**, but idle ones follow only after 200 ms. Otherwise a pause of 60 ms would change every volume of the node twice: it changes 61 of 300 in the test.
- **The budget raises the evidence, and never forbids.** A failed node must be ejected in any case. A stall is charged when it is declared, which is simpler than waiting to see whether it paid.
- **A group of stalls has its own budget and timeout.** One timeout cannot both outlast pauses of 100 ms and eject a rack within 150 ms.
- **The stall timers stay in the volume**, as its measurement, and ticks begin only when a request is overdue. The exhaustive search still ejects without a `Health`.

## The model

`crates/core/tests/health` runs real coordinators against nodes and an etcd that only have latencies. Its large fleet is one gateway with 67 volumes on 90 nodes, at 3,300 writes/s.
"Before" is 5bad232. The fleet's ranges are of four seeds of 120 s. Other changes of the same hour are included: writes now continue during a generation change, and announcements need no timer.

| case | before | now |
| --- | --- | --- |
| fleet: volumes on two replicas | 0.06 to 0.36% | 0.02 to 0.05% |
| fleet: generations | 26 to 104 | 60 to 80 |
| fleet: longest write when a rack goes silent | 180 to 191 ms, with the peers' pauses | 97 to 108 ms without them; 99 to 231 ms with them, in earlier tunings |
| fleet: timer wake-ups for each write | 2.0 | 0.08 |
| fleet: time to eject a node that is 10 ms slower | not measured | 0.67 to 0.97 s in seven seeds; 1.1 and 2.6 s in two |
| one volume, rotating pauses of 120 ms: generations in 30 s | 250 | 9 |
| 60 volumes, the same | 14,973 | 359 |
| 60 volumes, rotating pauses of 40 ms | 215 | 502 |
| one volume, rotating pauses of 300 ms: write p99 | 113 ms | 298 ms |
| overload of the fleet: generations in 30 s | 142 | 22 to 44 |
| 30 stalls of a shared disk: generations of 60 and of 600 volumes | 40; 68 | 0; 82 |

The model is milder than the machines: the old detector reaches only a sixth of their 2.3% in its worst seed. A machine that is mostly late for minutes is still excluded for those minutes.
The budget has a price: rotating pauses are now waited for.

## One VM

Three alternating runs, with six nodes on 8 cores. The old build predates the other changes of that hour too.

| | before | now |
| --- | --- | --- |
| `mirrorvol-faults latency paused-rack`: longest write | 41, 38, 46 ms | 37, 32, 49 ms |
| `bench rack-outage --failure stop`: longest write | 43, 38, 45 ms | 44, 37, 44 ms |
| the same: write p99 of the failure phase | 28, 27, 31 ms | 23, 16, 16 ms |
| the same: ejections beyond the failed rack's | 0 | 0 |

## 90 machines

One run at 005aef6, of 5.5 minutes and 26,700 writes/s, with a write p99 of 13 ms. The longest write at a silent rack of three nodes took 93 ms. There were 22 slow verdicts.
Five gateways marked the same node for up to 16 s, when it took 11 to 43 ms and its peers mostly 3 to 6 ms. But there were 502 ejections, only 53 of them for that rack: the timeout had stayed at 20 ms,
and each gateway used its whole stall budget. Pauses that are too rare for a p99 are frequent among 90 nodes, so a single node's timeout now grows with the number of nodes, to 60 ms.
That change is tested only in the model, where it cuts 30 generations a minute to none.

## What failed

- One stall timeout of 40 ms for single nodes too: 0.25% of the volumes were degraded, mostly by ejections that ended no wait.
- Three nodes as a group: unrelated pauses coincided often enough to drain its budget.
- A p99 estimate that rose by 10% for each exceedance took seconds to settle, and most seeds marked one to four nodes at the start. Its first steps are now larger, and the mean latency bounds it from below.
- Intervals of 64 ms have three samples on a sparse link, and found a node that was 10 ms slower after 1.4 s at the median. Six intervals of 110 ms marked nodes for slowdowns of 500 ms: 0.37%.
- A score that forgot every pause at the same rate never marked a link that stalled until each ejection: 163 generations in `link_that_keeps_stalling_causes_few_generations`. Longer pauses are now forgotten more slowly.
- Reporting after the tick, instead of before it, decided on a stale assessment: 288 generations for the shared disk.
- Restarting the timer of a long request made its last part look timely, so a node that was 2 s slower rejoined.
- A report that was due while the owner released its volume was never taken, so the deadline stayed in the past.
- The stall timer restarted when a change was abandoned. A full member that returned every 150 ms so hid another's hung disk for ever (`majority --snapshots`, seed 1127 at 1ed1c7a). An unanswered `Prepare` now outlasts its change.

## Open

The goal of less code is missed: `core/health` has about 650 lines, and `NodeMonitor` had 420. The budgets, the shared stall verdict and the latency of etcd are new.
