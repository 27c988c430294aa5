# Measuring the tail

**Problem.** A resync's p99 varied from 11 to 1,688 ms between runs, and the benchmark could not say whether the product, the disk or the host was slow.

**Choice.** Each phase has a replication probe on the same disk, the device's rates, stolen time, CPU by role, and the histograms of a write's stages.
A trace of each write would name the slow one, but needs ids on the wire. The stages reuse the clocks of the owner's batch and the node's step, so they add one clock read for each batch on a node,
and one map lookup and two histogram updates for each write on a gateway. Their cost was not measured by itself. None of their functions is among the 42 largest of a profile of 900 nodes, which end at 0.16%.

**A limit of the probe.** It shares the disk and the cores, so a cluster that saturates them slows it too. It proves saturation, not whose it is.

## What it found

Single runs on 32 idle vCPUs; write p99 in ms, with the probe's in parentheses.

| 900 nodes on tmpfs | writes/s | healthy | failure | resync | cores: nodes, gateways |
| --- | --- | --- | --- | --- | --- |
| 6e9e929 | 1,500 | 4.6 | 158 | 13 (9.2) | 6.0, 2.1 |
| 0af8d7f1 | 1,500 | 9.1 | 46 | 20 (7.2) | 5.6, **8.9** |
| a50b79a6 | 1,500 | 4.5 | 12 | 19 (2.6) | 5.6, 1.8 |
| deferred announcements, without the work on a rack's failure | 5,000 | 5.3 | 66 | 37 (8.5) | 6.6, 3.0 |
| 3e6741dc, 7 stolen cores | 5,000 | | | 16,589 replicas out of sync, etcd unavailable | |

The 8.9 cores were the host table's sweep: each of 30 gateways read `/proc` for all 6,000 bindings every 2 s. A gateway now sweeps only its own names.

| 600 volumes on 30 nodes | disk: resync; redundancy; false ejections | limited to 410 MiB/s |
| --- | --- | --- |
| 0af8d7f1 | 70 (49); 40 s; 18 | 438 (190); 831 of 2,441 MiB in 40 s; 66 |
| a50b79a6 | 745 (532); 34 s; 129 | 145 (103); 1,579 MiB in 30 s; 8 |
| 3e6741dc | 47 (31); 32 s; 1 | |
| b0932dc9 | 50 (35) and 721 (250); 28 and 41 s; 3 and 0 | 1,835 (918); 1,375 MiB in 60 s; 38, with 2.3 stolen cores |

The disk's regime hides any trend. In each run with a timeline, the slowest seconds had the copy paused and the device at 250 to 400 MiB/s. So a better pacer alone cannot meet the target:
the guests' own bytes, written to a log and to an image on each replica, have to shrink. The cgroup's limit works in time slices, so it is not the same as the host's throttling.

One volume with four connections took 132,000 to 140,000 writes/s on tmpfs before d721d596, and 62,000 to 69,000 after it, on different machines. The gateway and nodes then used 60 us for each write
instead of 80, which suggests that no task moves to another thread any more. That is not confirmed.
