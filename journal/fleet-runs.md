# The main job on separate machines

## Questions

One machine shares one disk and 32 cores among all nodes, and carries 15,000 writes/s at most. So it cannot answer these:

1. **At full size** (900 nodes, 6,000 volumes, 300,000 writes/s), where does a write's time go while a rack fails, returns and is resynced, and how far is it from
   the probe on the same machines? Which machines finish last, and why? What breaks first under more load? Only release 0.1.0 has run at this size, with no probe.
   A smaller fleet hides the sparse links (a gateway talks to 180 nodes, and a node to 20 gateways) and 600 simultaneous generation changes in etcd. One run, after a rehearsal on 9 nodes.
2. With 1,000 replica writes/s on each node's own disk, how far is the p99 above the probe's, for mixed sizes too, and under `majority`? 9 and 90 nodes.
3. Do real power losses, partitions and a second failure during the resync lose anything? 9 nodes suffice, since the histories are per volume.
4. Does a rack catch up 20 times faster than it fell behind, and does a dead node's rebuild get faster with the fleet's size? The same runs.

No more than 500 machines were available. So the full-size run has two nodes on each of 450 machines of 2 cores, and 45 gateways of 8 cores instead of 90 of 4.

## Full size, at 6142089b

One run of `scripts/fleet`'s `outage`: 6,000 sparse volumes of 200 GB with a working set of 120 MiB each, 4 KiB requests in an open loop, Zipf 0.9 across and within volumes, one read for nine writes.
The rack goes silent, loses power, and starts after 60 s. A defect of the script left one gateway of 45 idle, so the load was 293,000 writes/s.

**The limit is the probe:** plain TCP to the same three machines for each volume, with the same rates, and one direct synchronous write on each. It ran alone at the full rate, and at 100 writes/s for each gateway beside the load.
**These machines cannot reach 10 ms at this size.** Their hosts stole nothing while the fleet was idle, and 5 to 21% of the median machine under load, up to 73% of a gateway. The network is a tunnel on the same cores.

| phase | writes, ms: p50; p99 | the median gateway's p99 | probe, 3 answers: p50; p99 | 2 answers | degraded volumes |
| --- | --- | --- | --- | --- | --- |
| the probe alone | | 140 for the probe | 29; 14,700 | 18; 11,900 | |
| healthy | 26; 10,600 | 149 | 26; 1,030 | 18; 650 | 252 |
| the first 3 s of the failure | 31; 25,900 | 340 | 30; 620 | 18; 360 | 700 |
| the rack is away | 24; 15,700 | 178 | 25; 620 | 16; 370 | 804 |
| the resync's first 35 s | 24; 4,380 | 202 | 25; 560 | 16; 350 | 765 |
| twice the load | 194; 32,100 | 13,800 | 95; 2,100 | 55; 920 | 535 |
| three times the load | 1,300; 30,800 | 18,300 | alone: 584; over 1% unanswered | alone: 262; 5,900 | 420 |

For the median gateway, the p99 was 1.0 times its probe's when healthy, and 1.14 times in the resync. The fleet's p99 belongs to three to seven gateways that lost 50 to 69% of their time to steal and fell behind.
The light probe has no such backlog, and the probe at the full rate had one too.

| task | 50% of the nodes | 90% | the last | the limit |
| --- | --- | --- | --- | --- |
| every replica is ejected | 5.8 s | 8.6 s | 10.8 s | an idle volume waits for its next write. By replica: 0.65, 2.2 and 10.8 s |
| every resync has started | 2.6 s | 3.5 s | 3.9 s | the log's replay, about 1 s |
| every replica is in sync | **113 s** | 118 s | 131 s | about 6 s: 126 MiB for each machine, at the 21 MiB/s that the fast probe wrote to one |
| two dead nodes' 40 replicas are rebuilt | 45 s | 70 s | 122 s | about 2 s: at most 37 MiB for a machine, at that rate |

The resyncs finished only after the load had ended, 84 s after the return.

| the median machine, resync's first 35 s | daemon | load generator | network and kernel | stolen | idle | disk busy | waiting for a core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| gateway, 8 cores | 15% | 7% | 16% | 14% | 49% | | 0.66 threads |
| returning nodes, 2 cores | 20% | | 25% | 6% | 37% | 56% | 0.51 threads |
| other nodes, 2 cores | 14% | | 26% | 10% | 45% | 55% | 0.31 threads |
| etcd, 8 cores | 10% | | 7% | 8% | 74% | 22% | |

| stage, healthy | `gateway_queue` | `replication` | `node_queue` | `commit` | `device` |
| --- | --- | --- | --- | --- | --- |
| mean, ms | 14.6 | 93 | 0.16 | 2.9 | 1.4 |
| above 10 ms | 2% | 86% | 0.25% | 5% | 1.4% |

So a write spends 97% of `replication` outside the node: in the tunnel, and waiting for a core. A gateway's write took 184 us of CPU time, and a node's 152 us.
No request failed or returned wrong data, with 99.5 GiB read back. 5,990 volumes had three equal images. The other ten had two, and the third's checksum was cut off by the run's time limit.

### Why the last were last

- **The pacer stayed at its floor of 1 MiB/s on every returning node, for the whole resync.** The rack copied 10 MiB/s, with its machines 37% idle. The resync did not cause the latency: p50 was 24 ms with and without it.
  The last node had the most to copy: 251 MiB on its machine, against a median of 126.
- **250 volumes were degraded with no fault.** 1,400 replicas were ejected as on a slow node, and were out for 13 s at the median and 76 s at the 90th percentile. 2,000 were ejected for lag, and were back in 0.33 s.
- **The load breaks at twice the design point,** in the gateways: the median one completed 12,000 of 13,300 writes/s, and 16,400 at four times, with a third of its cores idle. The probe broke at three times.

## Nine nodes, at 6142089b

One run, with one core for each node and 3,333 writes/s. The probe alone had a p99 of 30 ms for three answers and 11 ms for two, with 17 to 33% steal in that phase.
The writes' p50 and p99 were 3.3 and 13.5 ms when healthy, and 3.0 and 9.5 ms in the resync. The resync took 22 s, a catch-up ratio of 2.7.
A returning node's pacer allowed 80 to 440 MiB/s, and it copied 3 to 14 MiB/s with 25% of its core. The first guess was round trips. It was wrong: the sources' pacers were at 1 to 20 MiB/s, for the same reason as at full size.

## Ninety nodes, after the pacer's allowance and the new detector

Full size was not repeated: its machines decide its latency, and 90 nodes show the same pacer and detector. The builds alternated on the same 90 machines of 2 cores, in this order, with two other runs after the first.
The rack was killed without a power loss. Latencies are in ms, with the light probe's in parentheses.

| | 6142089b | 4bd4037b | 6142089b | 4bd4037b |
| --- | --- | --- | --- | --- |
| the probe alone: p50; p99 | 9.7; 68 | 11; 95 | 12; 93 | 13; 101 |
| healthy: p50; p99 | 11; 292 (178) | 9.5; 101 (115) | 9.3; 85 (95) | 10; 128 (108) |
| resync: p50; p99 | 11; 230 (137) | 9.3; 174 (143) | 10; 120 (120) | 11; 198 (123) |
| every replica is ejected: the median node; the last | 1.7; 9.4 s | 0.24; 0.34 s | 0.30; 0.30 s | 0.51; 0.51 s |
| every resync has started | 2.5; 2.9 s | 3.0; 3.2 s | 1.9; 3.0 s | 2.9; 2.9 s |
| each of the three nodes is in sync | 65, 67 s, killed | 7.8, 16, 22 s | 63, 65 s, killed | 6.6, 37 s, killed |
| the limit: the most that a node copied, at the 21 MiB/s of the fast probe at full size | 4 s | 6 s | 4 s | 5 s |
| a dead node's rebuild: 50%; 90%; the last | 21; 25; 29 s | 3.9; 23; 28 s | 19; 32; 35 s | 4.1; 22; 23 s |
| degraded volumes when healthy | 70 | 97 | 127 | 112 |
| the median gateway in the resync, %: daemon; generator; network; steal; idle | 16; 7; 23; 16; 37 | 17; 7; 25; 8; 40 | 17; 7; 25; 11; 41 | 17; 7; 24; 10; 40 |
| the median node in the resync, %: daemon; network; steal; idle; disk busy | 9; 19; 9; 60; 38 | 9; 21; 10; 56; 41 | 9; 20; 10; 57; 41 | 10; 21; 13; 57; 41 |

"Killed" is the node that the scenario stops for good 35 s after the return. The old build's resyncs ended only after the load had, 60 s after the return.
In the first run the script stopped the nodes while the slowest gateway still read back, so 33 of its reads failed. A leftover gateway of that run then reported the next run's new etcd as rolled back, which lost that run.

- **The catch-up is two to ten times faster, and the median rebuild five times.** The resync's p99 went from 1.0 to 1.7 times the probe's to 1.2 to 1.6, which these runs cannot tell apart.
- **The last are last because their machine is slow.** The resync's last nodes had 21 to 24% steal against 4 to 13% for the first. Of the rebuild's last six targets, five had 29 to 50%, and their pacers allowed 1 to 4 MiB/s on average.
  So the rebuild does not get faster with the fleet: among 20 targets one is always slow. The controller would have to avoid slow nodes as targets, or reassign a slow copy.
- **The new detector keeps as many volumes degraded as the old one.** A tenth of the nodes lose over 40% of their time to steal, so many of these verdicts are true.
- **What stands between these figures and 10 ms is the machines.** The probe alone has a p50 of 10 to 13 ms, and 85 to 90% of a write's time is outside the nodes' commits.

## Faults on nine nodes

`docs/scale.md` has the faults and the counts, at 6142089b and 7978b57b. Nothing was lost. Both runs showed one weakness. Two of three racks lost power within a second, so every volume was below `min_write_replicas`.
The controller assigned 99 and 98 replacements in those same racks, on nodes whose leases had not yet expired or that had just returned. One node got 21 and 27 of them besides its own replicas, so its later death made 46 and 47 of 68 volumes wait. This is not fixed.

## A mocked threefold fleet

The earlier 503 ms of `cluster status` were measured beside 2,700 processes. A controller with only their entries needs 130 to 156 ms of CPU time, 4 times that of 900 nodes.
`volume list` needed 343 and 2,566 ms, because each page of 250 assessed every later volume. It now assesses only its page, and needs 221 and 930 ms. Each page still scans the names, to count the matches.

## Ninety nodes, with the fair queue and the rule for noisy fleets

### Questions

A local cluster has no stolen time and no disk of its own for each node, so it cannot answer these. Ninety nodes are the fewest on which one slow node degrades only a few percent of the volumes.

1. How far do the worst nodes' lags lie above the median node's, and which threshold keeps at most 2% of the volumes degraded without a fault? What does that cost in latency?
2. Do 90% of a returning rack's nodes reach full redundancy within twice the limit, and if not, what holds them back?
3. What breaks first under more load, and does it break as a delay, or as errors and ejections?

### Results

Two runs on different machines, with nine gateways of 4 cores. Their hosts were quieter than before: they stole under 1% of the median node's time, 4 to 10% at the 90th percentile, and up to 47% of the worst one's.
So the gain in degraded volumes over the earlier runs is partly the machines'. Latencies are in ms, with the light probe's in parentheses.

| | 68a99acb with the fair queue | 40dc1150 with the rule for noisy fleets |
| --- | --- | --- |
| healthy: p50; p99 | 6.1; 34 (30) | 8.0; 38 (33) |
| resync: p50; p99 | 6.9; 33 (31) | 9.3; 134 (78) |
| degraded volumes: healthy; after the resync | 29; 16 | 0; 0 |
| every resync has started | 1.6 to 2.9 s | 1.4 to 1.7 s |
| each of the three nodes is in sync | 9.3, 12.7, 29.5 s | 4.6, 4.7, 5.6 s |
| they copied, MiB | 77, 148, 105 | 97, 103, 129 |
| the limit, at 21 MiB/s | 7 s | 6 s |
| a dead node's rebuild: 50%; 90%; the last | 3.3; 3.6; 3.8 s | 4.7; 8.2; 9.5 s |
| the median returning node in the resync, %: daemon; network; steal; idle; disk busy | 23; 29; 7; 40; 54 | 28; 26; 0.3; 46; 40 |
| four times the load: p99; degraded volumes | 156; 4.8 | 1,220; 0.75 |

1. In the first run three gateways had no rule for noise, and kept one to three nodes slow. The others had [a first rule](noisy-fleets.md), which took up to a minute to apply. The final one left no volume degraded in the phases without a fault, up to twice the load.
2. In the first run the targets' pacers stayed at 1 to 6 MiB/s for 3 to 5 s, and that of the node with 8% steal kept collapsing, although the resync moved no latency. In the second they reached 128 MiB/s within 3 s, and the nodes copied up to 37 MiB/s.
   So the limit of 21 MiB/s is loose. None of those three nodes was on a noisy host, which leaves the collapse untested. The rebuild's last two targets were, with 21 and 28% steal, and their pacers allowed 4 to 5 MiB/s.
   The second resync's p99 belongs to a gateway with 40% steal, and was 110 ms after the resync too.
3. At six times the load the median gateway completed 19,200 of 20,000 writes/s with 10% of its cores idle, and at ten times 21,800 of 33,300. Writes waited for up to 15 s. None failed, no replica was ejected in those two steps, and etcd stayed 80% idle.

Full size was not repeated, so a shortage of CPU on 900 nodes remains unmeasured with these rules.
