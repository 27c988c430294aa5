# One pacer instead of three

[latency-first-pacer.md](latency-first-pacer.md) has replaced this design.

## Problem

At a8a0650 three controllers took turns, on the target and on both sources of each resync. The lowest of three random walks set the rate, and requests that waited at a slow source
held the target's permits, so even the minimum rate was missed. Nine nodes on one disk stayed at or below the minimum for 30 s of a resync that takes 3 s unpaced.

**Figures are single runs unless listed otherwise**, on virtual machines whose healthy p99 varied between 3 and 23 ms with the load of their hosts. They use the simulation profile.
Runs after the first change also include the gateway's, the node's and the detector's changes of the same hour, and omit the final read-back.

## The hardware's limit

| case | fixed rate | catch-up ratio | write p99, ms: healthy; resync | the limit |
| --- | --- | --- | --- | --- |
| nine 2-core machines, 100 s | unlimited | 12 to the last copy | 11.1; 22.3 | the target's CPU: 13,000 blocks/s, and 20,000 on the fastest machine |
| the same, 70 s | 120 MiB/s | 8.6 | 12.2; 12.4 | |
| nine nodes on one disk, 8 cores, 40 s | unlimited | 19 | 3.7; 29 | CPU |
| 600 volumes, 30 nodes, 8 cores, 30 s | 40 MiB/s | 2.7 | 12.8; 87 | the load alone takes 5.3 cores |

A 2-core target spends 0.85 cores on the foreground and its network tunnel, and 42 us more on each block: 24% of its profile is `fallocate`, 15% submits writes, and 13% switches between workers.
**So a ratio of 20 is beyond those machines at any latency**, until the checkpoint is cheaper. `SCHED_IDLE` for the workers did not lower the p99.

The time of a 120 s outage there: 1 s for the node's start, under 1 s of ramp-up, 7 s at 10,000 to 20,000 blocks/s for each target, and 3 s in which only the slowest machine copies.
Each volume's comparison overlaps the next one's copy, and is not visible in the profile.

## Changes

| change | evidence |
| --- | --- |
| One integrator on the mean fourth power of the latency, whose root is half the p99 for the distributions seen. The target alone paces volumes with writes. No pauses while the target has room | One disk, 60 s outage: ratio 1.8 and 1.8 (on a contended host) became 9.7, at 10.5 ms. The threshold then went from 90% back to 75% of the target |
| The rate for a slow foreground is computed from the means of pauses and of work, not integrated. The idle history and its transfer from the source are gone | No gain on separate machines: 7.7 against 8.9. One target needed 12 s to ramp up, while another held the shared allowance |
| A larger allowance near the minimum rate, and a first pause that discards the node's start | Separate machines: full speed in the second second |
| A reported latency counts for all writes of its acknowledgement, and a bounded decrease cancels later increases | A rebuild under four busy volumes had seconds of 17 to 33 ms at an unchanged rate. Its p99 fell from 11.0 to 7.9 and 8.1 ms |
| A pull of zeros returns its permit without waiting 10 ms for a deferred commit | With the first change: bulk writers and trims went from ratio 1.6 to 3.9, 3.7 and 3.8. The p99 went from 12.5 to 38, 42 and 20 ms, because the minimum rate now holds |
| Direct writes need zero blocks, not zero regions. A group that a rebuild is filling is not merged, and one streamed block does not split a run | Device bytes for each rebuilt byte under load: 1.7 before, 1.8 with the first rule alone, 1.1 with all three |
| The meter counts a resync's last part before its generation | The estimate had been 7 to 20 times too long |

## Against the earlier pacer

Peak load and a 120 s outage. The separate machines alternated between the two.

| case | before: ratio; resync p99 | after: ratio; resync p99 |
| --- | --- | --- |
| nine 2-core machines | twice unfinished after 24 s, so under 5; 15.9 and 9.9 ms. Earlier runs with other outages had 9.0 and 8.9 | 9.8, 8.5, 8.5; 16.9, 11.9, 11.1 ms |
| nine nodes on one disk | unfinished after 45 s; 10.9 ms | 12.7, 7.5; 8.7, 12.3 ms |
| an idle rebuild of 4 GiB | 7.1 and 10.8 s | 9.9 s |

## Wrong guesses

- **A higher minimum is free.** At 350% the volume that takes 125 MiB/s reached a ratio of 2.0 instead of 1.8, but the minimum overrides the latency target in every saturated case.
- **A surge of 1.5 times is rare.** It held the rate at its minimum in a quarter of the seconds of a noisy run.
- **Blank replicas must wait without a stream.** That needs the admission protocol again. Instead recovery reads the table of a replica that allowed direct writes, 0.4% of its data.

## Open

- A checkpoint continues during a pause, so pauses understate what the resync costs. That is my guess for the p99s above 1.25 times the healthy one.
- A rebuild under load is no faster than before, although it writes less. Its target's one thread is saturated at 400 to 700 MB/s, and it ramps up for 3 s.
- With 600 volumes the first two seconds of a return set the p99, before much is copied.
