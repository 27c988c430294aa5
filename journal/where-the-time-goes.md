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
