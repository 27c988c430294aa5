# Catching up faster than a rack fell behind

## Problem

0.1.0 repaired a 240 s outage in 431 s. It found changed blocks by reading checksum tables on both sides, let waiting replicas fall further behind, and held its rate at the minimum
because of latency that it did not cause. `docs/internals/resync.md` has the final figures. **Figures here are single runs on shared virtual machines, unless noted.**

## Rooflines

| case | work | the limit | ratio at that limit |
| --- | --- | --- | --- |
| separate machines, 10 min | 600,000 blocks for each target | CPU. At 16,000 blocks/s the node took 1.0 core, and the machine with its network tunnel 1.7 of 2 | about 15 on 2 cores. On 4 it reached 24,000 blocks/s: about 21 after the node's start |
| nine nodes on one disk, 120 s | 360,000 reads and as many scattered writes | about 100,000 operations/s: 7 s, plus 2 s to start | 13 |
| 600 volumes, 60 s | 2.4 GiB, read once and written twice | 2.4 GB/s: 3 s, plus 2 s | 12 |
| blank node, idle | each byte read once and written once on one disk | 1.2 GB/s | measured: 0.3 GB/s; not profiled |

On one disk the pacer stops at a p99 of 8.3 ms, at a third of the roofline or less. The target's process used about 45 us for each scattered block, against 500 us before.

## What each change gained

| change | evidence |
| --- | --- |
| Exact changed blocks, digest trees and two sources, without load, so without the pacer. Four dense 1 GiB volumes; three alternating runs against 0.1.0, whose engine also differs | 1.44 bytes received per changed byte became 1.01. 3.4, 2.4 and 2.9 s became 1.4 s each, the node's start included |
| The changed blocks by themselves, in the simulator | One comparison for four changed regions, where the descent needs three rounds |
| First pacer: a threshold at 75% of the target, and pauses that update a tail estimate | 2-core machines, 153 s outage: about 40 s. Nine nodes on one disk: ratio 6.9 at 8.5 ms. The demo's load with a 20 s outage: 7.7 s at 7.7 ms, against 139 s at 32 ms |
| Second pacer: mean squared latency against that of the pauses | 2-core machines, about 100 s outage: two observed targets finished in 20 s |
| Third pacer: equal time constants, a pause each second, a slower ramp-up | 2-core machines, 600 s outage: 84 s. Nine nodes on one disk: 4.9 at 8.3 ms, **worse than the first**, on another machine |
| Streaming to waiting replicas | Not isolated. Loaded runs received 0.99 to 1.09 bytes per changed byte, where 0.1.0 received 1.3 to 1.7 |

## Decisions

**The target pulls.** With 30 ms of requests in flight, a pull keeps the link as busy as a push, for a few bytes per block. Sources stay without state, and the failure of one only reroutes requests.
Links between nodes were already separate from the gateways' links.

**Every resync begins at once.** A waiting replica then stops being a consistent old copy. That matters only if both current replicas are destroyed within those minutes. In exchange the admission
protocol and two roles are gone, and every resync knows its size from the start, which the time estimate needs.

**The minimum rate follows the new writes, not a clock.** It needs no record of when the outage began, so it survives a change of owner. Capping each write's share at its own size made it a third too low for mixed sizes.

**The engine stays in place.** A log-structured engine would write a copied block once, sequentially. Here the target wrote 2.2 to 2.6 times the copied bytes. But a probe of that engine's disk traffic had a write
amplification of 2.0 at 70% full and 2.9 at 80%, with a commit p99 of 11 and 30 ms, and the separate machines were limited by CPU.

## Wrong guesses

- **Pauses can measure a p99.** They hold about 100 requests a second, so one slow one. Each node's rate then did a random walk, the lowest of three governed, and the p99 was 11 to 13 ms at 4 MB/s and 9 to 12 ms at 63 MB/s.
- **A baseline from before the resync is a good start.** The sources' first checkpoints, and the third replica's stream, raised the latency within seconds. The two means must forget at the same speed.
- **A slow mean can end the ramp-up.** In the model the rate overshot, and the p99 was 45 ms against 25 ms.

## Open

- `one-pacer.md` replaces the third pacer, and has the rebuild under load and trims.
- The exclusion of slow nodes delayed full redundancy by minutes after the copy had ended. Its rule was relaxed afterwards.
- A short outage is dominated by the node's start and the ramp-up: ratios of 1.0 to 1.6 for 8 to 10 s.
- Not measured: an outage of an hour, dense 200 GB volumes, and trims.

## Alternating with 0.1.0

`a46dc0f` alternated with 0.1.0 on one 32-core machine. A time limit that was too short killed three runs, whose images then filled the disk, so
only five of twelve gave figures. The host took far more CPU time from the new commit's runs (132 and 1,066 s against 20 and 12 s), and a few
processes of killed runs remained. So the latencies are not comparable, and this must be repeated.

| case | commit | write p99, ms: healthy; resync | full redundancy |
| --- | --- | --- | --- |
| the demo at 2,000 requests/s | 0.1.0 | 6.1; 5.1 and 4.7; 7.7 | 17.0 and 35.1 s |
| the same | `a46dc0f` | 6.9; 10.0 and 55.3; 10.8 | 5.7 and 6.2 s |
| 600 volumes | `a46dc0f` | 10.1; **438** | 40 s |

`bench rack-outage` prints its result only after it has deleted the images, which takes minutes on a `discard` mount. Allow 10 min for each run.

The demo was then repeated on a fresh machine, at `4845a73`: 3.4, 2.5 and 3.3 s against 14.9, 17.1 and 33.7 s. The manual has those runs. On 8 cores an
earlier commit had ratios of 1.0 to 1.2, and a resync p99 of 7.2, 15.9 and 40.5 ms.

## The pacer's earlier bounds

Commit ce65745 let a healthy p99 of 1.5 ms rise to the target, and gave the burst test another workload. Both tests of 0.1.0 are back, beside the newer workload and the newer minimum rate.
The root mean square may now rise by 60% once the tail exceeds a quarter of the target, and a surge of 150 ms resets the rate. In the tests' model, where 400 MiB/s doubles the latency:

| healthy p99 | p99 with the resync | rate |
| --- | --- | --- |
| 1.5 ms | 2.98 ms | 362 MiB/s |
| 3 ms | 4.7 ms | 211 MiB/s |
| 5 ms | 6.2 ms | 104 MiB/s |

The price is a slower resync on machines that are far below the target. It has not been measured on a cluster.
