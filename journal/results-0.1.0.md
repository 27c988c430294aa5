# Runs of release 0.1.0

The manual keeps only current figures. These are the runs behind 0.1.0, with their commits and goals.

## Fault runs

A model ran these on AMD EPYC virtual machines, and the results are model-labelled. Every run below passed.
`9ac600c` is the last change of the protocol, and lets a member with an interrupted resync be a witness. The runs of more than 12 minutes, the 90-node run and the heavy load precede it.
`f25388b` differs from `c81ba69` in that reads do not wait for repairs. [testing](../docs/internals/testing.md#seeded-runs) has the simulator's results.

Seeds 9001 to 9004 shared 32 cores. Each other run had 8 cores, which most shared with a second run. They used release builds and `--volume-mib 16` unless noted, and "short faults" is `--max-fault-duration 3s`.
Faults include operator commands. Requests fail when their connection closes, and after the 1 s `io_timeout`.

| commit | seed | options | minutes | faults | acknowledged writes | checked reads | failed requests | compared replicas |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9ac600c` | 9001 | development build; 32 MiB volumes; tmpfs | 12 | 121 | 707,175 | 638,173 | 3,932 | 108 |
| `9ac600c` | 9002 | the same | 12 | 137 | 693,675 | 618,907 | 4,475 | 126 |
| `9ac600c` | 9003 | the same | 12 | 139 | 674,027 | 602,519 | 5,842 | 126 |
| `9ac600c` | 9004 | the same | 12 | 134 | 661,972 | 590,566 | 3,550 | 126 |
| `9ac600c` | 5517 | short faults | 4 | 50 | 81,221 | 102,617 | 1,435 | 54 |
| `9ac600c` | 5518 | short faults | 4 | 103 | 205,440 | 184,831 | 1,800 | 90 |
| `9ac600c` | 5617 | short faults; `--faults old-rack-alone,stale-rack-alone,old-disk,two-racks-wiped,kill-gateway` | 4 | 28 | 40,554 | 55,058 | 2,029 | 36 |
| `9ac600c` | 5618 | the same | 4 | 42 | 90,295 | 82,952 | 1,305 | 36 |
| `f25388b` | 3002 | short faults | 21 | 544 | 993,618 | 893,338 | 7,194 | 414 |
| `f25388b` | 5401 | | 21 | 221 | 1,159,835 | 1,020,682 | 7,978 | 180 |
| `f25388b` | 5402 | short faults | 21 | 560 | 946,265 | 859,070 | 9,145 | 432 |
| `f25388b` | 5403 | short faults; `--faults read-errors,damaged-file,kill-node,kill-gateway,pause-node` | 21 | 748 | 1,381,771 | 1,222,062 | 7,313 | 558 |
| `f25388b` | 5407 | the second command above, with 10 faults | 2 | 10 | 337,150 | 303,788 | 2,798 | 270 |
| `c81ba69` | 3002 | development build; short faults | 30 | 789 | 1,410,274 | 1,276,806 | 11,580 | 594 |
| `c81ba69` | 5301 | development build | 30 | 357 | 1,869,914 | 1,648,090 | 8,174 | 288 |
| `c81ba69` | 5302 | short faults | 30 | 754 | 1,399,777 | 1,266,594 | 13,144 | 558 |
| `c81ba69` | 5303 | | 30 | 358 | 1,743,094 | 1,543,253 | 10,297 | 288 |

**Separate machines.** Three racks of one machine with two nodes each, three machines with an etcd member and a controller, and two gateways served
`mirrorvol-faults load` on eight 32 MiB volumes. In both runs the history passed, every volume became healthy without an operator, and all 24 images equalled their volume's export.

| | `9ac600c` | `f25388b` |
| --- | --- | --- |
| minutes | 9 | 17 |
| acknowledged writes; checked reads; failed requests | 611,985; 588,669; 3,705 | 1,116,378; 1,088,218; 10,473 |
| power losses, which drop unsynced writes but tear no block | 18: 3 of two racks, 2 of all racks, and 5 of a rack with all gateways and etcd members | 34: 4 of two racks, 7 of all racks, and 3 of every machine within about a second |
| partitions | 16: 6 one-way, and 5 that cut off a rack with a gateway and an etcd member | 17: 12 one-way, and 4 that cut off a rack with a gateway and an etcd member |
| pauses | 7: 3 of a rack, and 4 of a gateway | 8: 1 of two racks, and 1 of all racks |

**Heavy load**, at `f25388b`. For 10 minutes, a local cluster on tmpfs served `mirrorvol-faults load` beside `mirrorvol bench`, which wrote 156 MiB/s in verified requests
of up to 1 MiB and paused every 3 s. Nodes, racks, a gateway and etcd members were killed, stopped or paused 155 times.
The history of 808,325 acknowledged writes and 709,758 reads passed, no request of `bench` failed, each volume's three images were equal, and the audit counters stayed zero.

## Separate machines

Every process has its own virtual machine: 1 core for a node, 4 for a gateway with its load generator (one per 10 nodes), 2 to 8 for each of three
etcd members. They are AMD EPYC machines with 4 GiB per core, whose speeds differ by up to a factor of 2. Their network is a tunnel that runs on the same cores:
under this load a ping from a node to a gateway took 2 to 3 ms at the median and 6 to 14 ms at p99.

Each node has 20 replicas of sparse 1 GB volumes, with a working set of 120 MiB each. The load is open-loop: 4 KiB writes with Zipf 0.9 across each gateway's
volumes and within each volume, and one verified read per nine writes. One rack of 30 is cut off, loses power, and returns after 90 s.
Then two racks are cut off for 30 to 45 s. **Each column is one run**, so the spread between runs is not known.

| | goal | 90 nodes | 270 nodes | 900 nodes |
| --- | --- | --- | --- | --- |
| commit | | 36221b2 | 5d1f849 | 1dd282d |
| volumes; time to create them | | 600; 1.0 s | 1,800; 4.0 s | 6,000; 9.9 s |
| writes/s during the resync | 333 per node | 29,955 | 89,898 | 300,027 |
| failed requests, wrong answers | 0 | 0 | 0 | 0 |
| read back at the end | every write | 18 GiB | 32 GiB | 143 GiB |
| volumes with three equal images | all | all | all | all |
| write p50 and p99 of all volumes, healthy | | 5.9, 40 ms | 7.7, 51 ms | 8.1, 53 ms |
| write p99 of the affected volumes: healthy, during the resync | 10 ms: **missed** | 39, 41 ms | 46, 48 ms | 70, 73 ms |
| the generator's own delay at p99, included above | | 1.7 ms | 2.4 ms | 2.9 ms |
| longest stall when the rack is cut off | 300 ms | 254 ms | 255 ms | 787 ms: **missed** |
| full redundancy after the return | 60 s | 46 s | over 65 s: **missed** | 27 s |
| two racks cut off: longest stall of a volume with replicas in both | | 8.1 s | 6.5 s | 9.2 s |

- The latency goal is out of reach on these machines before any fault. The resync adds 2 to 3 ms to the p99. The affected volumes' rows leave out the 4 to 11% of their
  writes that go to volumes with a replica in the second rack too; those had a p99 of 39 to 48 ms during the resync.
- At 900 nodes, the longest stall on each gateway had a median of 219 ms, and was over 300 ms on 2 of 90. On the worst one, writes were already slow, and the adaptive ejection timeout had grown to 677 ms.
- At 270 nodes, 3 of 180 resyncs were unfinished when the next fault began. The two smaller runs precede a change to the pacing.
- At 900 nodes, 49 volumes lost two replicas, and were writable again on a new one within the I/O timeout.
- The machines also stall by themselves. At 900 nodes that caused 726 ejections in 7 minutes outside the two racks, and stalls of up to 502 ms. Each replica rejoined.

| process, in the 900-node run | cores, mean | resident memory at the end |
| --- | --- | --- |
| node | 0.13 | 188 MiB, at most 304 MiB |
| gateway, 3,333 writes/s | 0.51 | 42 MiB |
| etcd member | 0.73 | 441 MiB, and a database of 153 MB |
| controller | 0.13 | 61 MiB |

### Limited hardware

Commit `20bdd38` ran on 9 nodes in 3 racks and 3 gateways, with 4 cores each, and 180 volumes with a working set of 48 MiB each. The load is `--preset cloud`:
2,400 writes/s (57 MiB/s) and 600 reads/s. **No load met a healthy write p99 of 5 ms:** the gateways' p99 was 11 to 33 ms at every rate from 300 to 6,000 requests/s,
and lowest at 1,800 to 3,000. One rack is cut off, loses power, and returns after 45 s, so every volume resyncs. Each column is one run.

| limit on each returning node | none | 300 Mbit/s | 8,000 IOPS and 80 MiB/s |
| --- | --- | --- | --- |
| healthy write p99 | 23 ms | 23 ms | 22 ms |
| longest write stall when the rack is cut off (goal: 300 ms) | 267 ms | 273 ms | 234 ms |
| write p99 during the resync (goal: 10 ms, **missed**) | 22 ms | 30 ms | 38 ms |
| its p99.9 | 35 ms | 55 ms | 73 ms |
| its worst second's p99 | 60 ms | 92 ms | 86 ms |
| read p99 during the resync | 16 ms | 26 ms | 17 ms |
| longest write stall during the resync | 75 ms | 111 ms | 98 ms |
| full redundancy | 40 s | 51 s | 51 s |
| write p99 afterwards, with the limit still in place | 22 ms | 25 ms | 35 ms |

No request failed or returned wrong data, 6 GiB were read back, and every volume had three equal images.

## One machine

`scripts/fleet-local 30 30 30 6000` measures a local cluster of real processes, without client load, with one gateway per 30 nodes. The machine is a 32-core AMD EPYC
guest whose host has other tenants, and its speed varies. The first column has two runs, and the others one. Requests to etcd are counted without lease renewals, except when idle.

| | 900 nodes, 6,000 volumes | goal at 900 | 900 nodes, 6,000 volumes | 2,700 nodes, 18,000 volumes |
| --- | --- | --- | --- | --- |
| commit; file system | `a3894c2`; ext4 | | `20bdd38`; tmpfs | `20bdd38`; tmpfs |
| `local up` | 10.6–10.9 s | 60 s | 3.9 s | 12 s |
| create all volumes; its requests to etcd | 5.6–6.5 s | 30 s | 3.2 s; 2,600 | 13 s; 13,500 |
| attach all volumes; its requests to etcd | 8.0–9.2 s | 30 s | 4.2 s; 15,900 | 24 s; 87,100 |
| `volume list`; `cluster status` | 151–334; 26–34 ms | 1 s | 147; 33 ms | 1,081; 503 ms |
| memory, attached | 4.3–4.4 GiB | 16 GiB | 4.0 GiB | 11.2 GiB |
| files | 9.4 GB | 20 GB | 9.4 GB | 13.2 GB |
| idle cores, attached; etcd's share | 1.1 | 2 | 2.15; 1.4 | 4.5; 2.6 |
| idle requests to etcd per second | 394–399 | | 396 | 1,211 |
| etcd's open descriptors | 1,071–1,072 | | 1,039 | 3,069 |
| connections to nodes | 14,340–14,425 | | 13,278 | 48,716 |
| controller memory | 46 MiB | | 46 MiB | 91 MiB |
| a rack is killed: time to eject its replicas; etcd commits | 143–336 ms; 187–345 | | 138 ms; 105 | 475 ms; 325 |
| the rack starts again: time to full redundancy | 1.3 s | | 0.9 s | 1.3 s |

From 900 to 2,700 nodes, etcd's connections, its idle requests and the controller's memory grow with the fleet or more slowly. Connections to nodes grow 3.7 times, and are bounded by three per
attached volume. From 90 to 270 nodes, the requests of a mass creation grow 2.6 to 3.4 times. **Those of a mass attachment grow faster than the fleet**, 4.5 times.

Each process renews its lease 0.4 times a second, and each node advances its [witness](../docs/internals/metadata.md#detecting-lost-writes) once a minute, and twice for a series of new replicas.
On one machine a larger fleet's operation lasts longer, so these requests grow with both the fleet and the duration.

When etcd lost its quorum for some seconds, no node's lease expired at either size. These sizes need free cores: a starved etcd slows a mass
creation, which [fails only after 60 s without progress](../docs/internals/placement.md#placement).

`bench rack-outage` ran once at 900 nodes on the one disk, at `f02d7c7`, with 500 requests/s, a 10 s outage and no final image comparison. The healthy write p99 was 7.3 ms, and the longest write after the kill
95 ms. The 600 replicas were in sync 1.2 s after the return. That time held about 60 writes to their volumes, of which the slowest took 47 ms.
