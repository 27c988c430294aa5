# Where the time of a rack's resync goes

## Method

The machine is an otherwise idle KVM guest with 32 AMD EPYC vCPUs. 9bd625d9 and 69e044ac alternated three times, with one load generator. They [do not differ](cost-of-the-fixes.md), so cells list the runs of both.

- **One disk:** `scripts/measure-rack-outage disk --healthy 10s`, on ext4 on a loop device in memory. 30 nodes hold 600 volumes, at 2,000 writes/s, and one rack of three is killed for 60 s.
- **900 nodes:** `scripts/measure-rack-outage fleet-tmpfs --healthy 6s --outage 15s --rate-steps 10000,12500`. 600 of 6,000 volumes have a replica in the killed rack.

The host stole CPU time in three of the six rounds: up to 1.6 cores from the first case, and up to 10.8 from the second. The second column omits those rounds. Latencies are in ms, with the p99 of the probe in parentheses.

## Before the work on speed

| | one disk | 900 nodes |
| --- | --- | --- |
| full redundancy, s | 9.2, 9.4, 10.1, 18.9, 19.4, 23.8 | 2.5, 3.0, 3.0 |
| the limit, s | 6.5: 2,460 MiB at the 380 MiB/s that the device has left, in its fastest run, beside the guests' 237 | 1.8: about 40 extra CPU seconds on the 22 idle cores |
| half of the replicas are in sync, s | 2.3, 2.4, 2.7, 5.0, 8.6, 4.3 | 2.1, 2.8, 3.1 |
| 90% | 4.6, 5.7, 6.3, 13.5, 14.1, 13.2 | 2.3, 2.8, 3.1 |
| the long tail, s | 3.7 to 10.6 | at most 0.2 |
| write p50; p99, healthy | 1.3–1.9; 3.0–5.5 (2.1–4.5), and once 15 (17) | 1.0–1.1; 4.8–5.4 (2.6–6.0) |
| the failure's first 2 s | 1.2–1.7; 13–22 (2.3–5.2) | 1.0–1.1; 21–27 (2.6–3.6) |
| in the resync | 2.0–2.9; 10.2–12.0 (7.9–12.3) | 1.5–1.8; 7.4, 7.4, 14.6 (17, 5.4, 10) |
| at 12,500 writes/s | | 1.3–1.5; 8.6, 11.9, 34 (4.1, 4.8, 8.7) |
| busy cores: healthy; resync | 4–5; 6–9 | 10; 23–26 |
| of those, nodes, gateways and etcd in the resync | 3.2–4.9, 1.1–1.5, 0.6–1.0 | 12.4–15.3, 4.1–4.3, 5.6–6.0 |
| the device's MiB/s: healthy; resync | 216–239; 601–618 in the three fast runs, 412–465 in the slow ones | |
| a write's mean in the resync: the gateway's queue, replication, and within that the node's queue and its commit | 0.03–0.05, 2.0–2.6, 0.01, 1.2–1.5 | not recorded |

**On one disk, the machine waits for the pacer, and writes wait for the device.** No queue of ours holds a write, and the cores are mostly idle. The mean commit triples, and all of that is the device's time.
The runs fall into two groups, with either build. In the slow ones the probe's p99 is 10.6 to 12.3 ms, against 7.9 to 8.7, so the pacer probably holds the copy back there. The benchmark does not record which replicas are last.

**With 900 nodes, the cores are the limit.** Only 32 MiB are copied. The time is the start of 30 nodes, and the 2 s over which the gateways [reopen their sessions](rack-failure-and-return.md).

## After the work on speed

78555eaf ran on another machine of that kind, with the [commands of the manual](../docs/performance.md#a-racks-outage-on-one-disk). Two things differ from the runs above: the nodes of the first four columns have the production sizes of
log and memory, and 80 GiB of the machine's memory had been touched. First touches probably caused the slow group above, so the first column does not isolate the product's gain.
Three runs of each case were planned, and cells list all that fit into the time. The host stole 1.6 cores in the first resync of `bursty`, and 4 to 6 before it.

| | `disk` | `bursty` | `bursty` at 410 MiB/s | `bursty-bulk` | 900 nodes |
| --- | --- | --- | --- | --- | --- |
| full redundancy, s | 6.8, 7.5 | 51, 7.2, 8.9 | 22.3, 18.6 | 18.7, 15.5 | 2.7 |
| copied, MiB | 2,474, 2,478 | 2,202, 2,337, 2,314 | 2,262, 2,280 | 3,259, 3,178 | 32 |
| the limit, s: those bytes at 704 MiB/s, the highest rate seen, or at the cap, less the guests' rate | 5.1 | 5.0 | 13 | 14 | about 1.3, by CPU time |
| half of the replicas are in sync, s | 2.2, 2.4 | 7.7, 2.1, 2.0 | 2.8, 2.8 | 2.4, 2.8 | 1.5 |
| 90% | 4.0, 4.6 | 15.9, 3.9, 4.4 | 9.0, 7.5 | 5.4, 7.6 | 2.0 |
| write p50 in the resync | 2.2, 2.5 | 3.5, 2.6, 2.7 | 2.2, 2.5 | 2.6, 2.7 | 1.3 |
| its p99 | 6.4, 6.6 | 11.9, 8.0, 8.7 | 9.3, 8.3 | 8.3, 8.7 | 5.2 |
| busy cores | 9, 10 | 5, 8, 8 | 5, 6 | 7, 7 | 20 |
| the device's MiB/s, healthy | 221, 217 | 178, 245, 242 | 234, 248 | 485, 480 | |
| in the resync | 619, 568 | 356, 543, 485 | 360, 378 | 704, 690 | |
| mean replication; commit, ms | 1.9–2.1; 1.1–1.2 | 2.1–2.7; 0.9–1.0 | 1.9–2.0; 0.7–0.8 | 2.1–2.2; 0.9 | |

The last tenth of the replicas still takes 40 to 70% of the time on one disk. They are probably the hot volumes, which have the most to copy. Stolen CPU time lengthened one resync to 51 s, where 9bd625d9 took 12.5 s at a p99 of 18.7 ms with as much stolen in its resync.
The p99 at the failure of 900 nodes was 46 ms, against 21 to 27 above. That is one run, and was not traced.

One volume on tmpfs, through NBD, alternated for 2 s in each row. The host stole CPU time in the first run of 78555eaf.

| requests/s | 9bd625d9 | 78555eaf |
| --- | --- | --- |
| 4 KiB writes, depth 1 | 4,190, 4,560, 3,830 | 810, 4,160, 3,740 |
| depth 128 | 90,700, 86,000, 77,800 | 20,200, 74,300, 74,700 |
| 4 KiB reads, depth 1 | 3,570, 3,180, 2,910 | 600, 2,890, 3,020 |
| depth 128 | 103,600, 90,400, 86,300 | 26,700, 72,400, 80,600 |
| 1 MiB writes | 874, 852, 876 | 290, 749, 872 |

**At depth 128, both quiet runs of 78555eaf are below all of 9bd625d9:** by 4 and 14% for writes, and 7 and 20% for reads, against the run before each. That may be a regression, and was not traced.
