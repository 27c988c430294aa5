# Pacing a resync

## Problem

The main number is write p99 while a rack is resynced. At the baseline, 30 nodes on one disk with 600 volumes had a healthy p99 of 19 ms and 121 ms
during the resync (a loaded machine). With only the pacer rewritten, a quiet machine gave 141 ms in one run and 7 s in another.

## Method

`mirrorvol bench rack-outage --nodes-per-rack 10 --volumes 600 --gateways 3 --rate 2000`, cloud mix, on an otherwise idle 32-core virtual machine with one disk,
beside a 200 ms trace of disk requests, flushes and CPU. **Each figure here is one run**, most with 128 MiB logs so that checkpoints start early, and without the final
image comparison. The disk's flush time varies with its host, so differences under a factor of two mean little. `docs/internals/resync.md` has the repeated figures.

## Feedback, a fixed rate, or none

At `c1b32ab`, killed after 32 s and away for 10 s:

| Pacing | Healthy p99 | Resync p99 | Worst second | Read p99 | Full redundancy |
| --- | --- | --- | --- | --- | --- |
| Feedback | 5.4 ms | 11.6 ms | 33 ms | 9.0 ms | 11.2 s |
| Fixed at 16 MiB/s per node | 4.6 ms | 46.6 ms | 73 ms | 5.2 ms | 11.2 s |
| None (fixed at 10 GiB/s) | 4.2 ms | 96.3 ms | 102 ms | 68.6 ms | 3.8 s |

The fixed rate happened to equal feedback's mean and had four times its p99, all from one second in which the disk was slow. Feedback is the default. The fixed
rate stays as `resync_bytes_per_second`, which also gives no pacing.

## What each change gained

| Change | Evidence |
| --- | --- |
| Checkpoints paced by the fill level (see `storage-write-path.md`) | Before it, p99 was 100 ms to 8 s from the first checkpoint on, with the resync at its minimum rate. No pacer could have helped |
| Threshold 5 ms instead of 7 ms, with a lower minimum and start | Steady seconds fell from 9-12 ms to 6 ms; redundancy took 22 s instead of 9 s. Clients see about 1.3 times the threshold |
| Table reads charged by what they send, in larger requests; progress and events batched toward etcd | 22 s to 16 s at the same threshold (the outage was also 2 s shorter). The audit of 600 mostly empty tables had cost as much rate as the data |
| `Advance` and `Install` records share a later commit | Not resolved: healthy p99 5.0 ms against 5.8 ms |
| Recovery reads the log in 128 KiB instead of 1 MiB | Not resolved, see below. During those reads p98 is 6 to 13 ms |
| Table reads skip holes | The trace showed 20 to 25 busy cores at the start of a resync, against 4 before it. Reading a hole allocates a page of zeros, 5 GB in all |
| Urgent resyncs are not paced | With two racks cut on separate machines, writes had reached the 30 s I/O timeout. Afterwards the stall was 8 s |
| The baseline is learned by the rule that adjusts the rate | On machines with bursty latency, a plain p99 left the rate at its minimum while the resync did not change the p99 |
| A slow read is repeated after 30 ms instead of 150 ms | By reasoning: the ejection timer starts only then. The longest read during a silent failure is 208 ms |

## Wrong guesses

- **The copy rate causes the latency.** At 10 MiB/s in total the median still doubled. The fixed costs did it: 38,400 table comparisons, etcd writes and zero pages.
- **The recovery scan causes the spike after a restart.** With the scan removed the spike stayed (p98 20 ms for a second). It appears when the nodes were killed during their
  first checkpoint, and then the next one truncates the half-written files, which this `discard` mount makes slow. That cause fits the trace and was not isolated. The scan stays.
- **The threshold can be relearned while the rate is at its minimum.** Rejected on paper: nodes that share a bottleneck would learn each other's load and raise the threshold without bound.

## Left alone

A resync writes each block twice, to the log and to the image. An idle rebuild copies 580 MiB/s, which is 1.7 GB/s of the disk's 2.6 GB/s. Bypassing the log would lift that and
halve the disk time per block under load, but it needs an intent record and its own crash tests.

Volumes that missed the fewest writes go first. The busiest wait longest and miss more meanwhile, so a rack copies 1.3 to 1.7 times what changed during its outage.

## A baseline that rose too fast

The final runs, on a noisier host, had healthy p99s of 10 to 20 ms and resync p99s of 11, 17 and 57 ms. An earlier run without checkpoints had 3.8 and 7.0 ms.
In the worst run the seconds after the resync had a p99 of 6.4 ms, so the resync itself caused most of the latency. The likely cause is the rule that raises the threshold and the minimum rate when
the baseline misses the target: a few slow seconds of the disk are enough to trigger it. That rule is what made the 900-machine run finish in 27 s, so it needs a longer memory, not removal.
The 2 s in which ten nodes read their whole logs also have a p98 of 8 to 30 ms, and are a sixth of the phase.

A fourth run had a healthy p99 of 6.3 ms and 126 ms during the resync. Those 2 s of log reads come before any background work, so the sources learn from them, at 7% per 50 ms.
`ac1b86d` uses the lowest baseline of the last 12 s. One run then gave 19.7 ms (healthy 9.3 ms), but copied only about 20 MiB/s, near the minimum rate, and was unfinished after 50 s.

## The first seconds of a return

A per-second trace of the disk showed where the slow writes were. For 5 s the returning nodes read 550 MB/s, their whole logs. For the next 4 s the disk had 4,000 discards/s, from the
truncation of files whose first checkpoint the kill had interrupted. That confirms the guess above. Both come before the pacer has any say.

Each row is one run at 1,500 requests/s on an idle machine, with a 15 s outage and without the final image comparison. Each includes the changes above it, except the one marked.

| Change | Healthy p99 | Resync p99 | Its first second | Full redundancy |
| --- | --- | --- | --- | --- |
| The search for later batches ends after the used log; a replica's first checkpoint starts at 4 MiB | 7.3 ms | 6.6 ms | 14.2 ms | 38.7 s |
| One thread per process, and a minimum rate of 8 MiB/s instead of 3 | 4.9 ms | 7.0 ms | 11.6 ms | 9.3 s |
| The log is read in 32 KiB instead of 128 KiB (not kept) | 7.7 ms | 7.1 ms | 12.0 ms | 18.2 s |
| A pause of seven times each read's duration | 4.4 ms | 5.6 ms | 4.5 ms | 12.4 s |

The first change cut the reads from 2.7 GB to 1 GB and the discards from 16,000 to 2,000. The minimum of 3 MiB/s had bought nothing: a returning node takes no foreground writes for the replicas that
wait, so 8 MiB/s is about the load that it normally carries.

The pauses help only where nodes share a device, and cost every restart up to 2 s. A pause that depends on how slow the read was would still saturate the device, by calculation. They also exposed
that `local start` had taken a recovering node for a running one after a second.

Formatting a blank node's log is not paced, since that would triple the time of `local up`. It gives the two slow seconds of a rebuild.

A short resync is still slow, because it never leaves the initial rate for long: 800 scattered blocks take 2 s. An initial credit would fix that, and would put a burst into the first second of every rack's return. Not built.

## Repeated runs

All at 1,500 requests/s on idle machines, unless noted. Each cell lists the runs in order.

| commit | healthy p99, ms | resync p99, ms | worst second, ms | full redundancy, s |
| --- | --- | --- | --- | --- |
| `20bdd38` | 6.4, 4.2, 4.4 | 6.1, 9.1, 6.0 | 9.2, 18.9, 8.7 | 13.4, 16.0, 14.1 |
| Baseline, alternating with those; its first and last run had long waits for the host's CPUs | 76, 3.8, 34 | 199, 39, 150 | 260, 48, 209 | 24, 8.1, 34 |
| `20bdd38`, on a second machine | 5.1, 47, 4.5 | 5.1, 5.6, 5.7 | 6.9, 10.9, 9.2 | 11.6, 15.8, 17.6 |
| `f02d7c7`, alternating with those | 7.2, 4.1, 3.8 | 58, 9.0, 4.4 | 270, 10.6, 6.0 | 22.0, 21.4, 12.1 |
| `f02d7c7`, with 12% and 44% of CPU time stolen by the host | 6.7, 18 | 10.9, 38 | 23, 49 | 26, 21 |

`f02d7c7` adds the check against a second source and the check of zero entries. Three runs cannot tell whether they lengthen the resync. The 270 ms second came 16 s after the return.
Three Baseline runs and one of `20bdd38` had seconds of 24 to 52 ms before any resync, which points to the disk's host, but no trace shows it.
A later run of `f25388b` had a second of 315 ms while it was healthy. Its three resyncs gave 6.8, 4.4 and 4.2 ms in 15, 10 and 11 s, so the new checks do not lengthen a resync measurably.

The demo's former load, 2,000 requests/s on 6 nodes, kept the pacer at its minimum for 139 s with a p99 of 32 ms, and 12 ms afterwards. The 10 s before the failure had no
checkpoint, so the baseline was probably learned too low. The pacer does not test whether yielding helps; a probe that pauses the resync for a second would tell. Not built.

## The bound of twice the healthy p99 is removed again

Restoring 0.1.0's pacer tests brought back two rules: the burst workload, and a p99 below twice the healthy one. The second contradicts the design, which uses
the room below `latency_target` because a slow resync is a risk to the data. With it, the demo took 5.6, 15.0 and 7.5 s to full redundancy, alternating with
3.4, 4.2 and 9.6 s at a8a0650. The host was contended in the later runs. The rule is gone and its test is that of a8a0650 again. The reset after a surge stays, with both burst workloads.

Alternating again on a quiet host, at cb0ec8c: 4.2, 3.9 and 5.7 s at a p99 of 5.8, 5.7 and 8.7 ms, against 3.7, 3.4 and 4.5 s at 6.7, 6.1 and 7.6 ms for a8a0650.
So it is still 14 to 27% slower in each pair. The reset after a surge is my guess for the cause, and was not timed alone.
An earlier alternation gave ratios of 2.9, 4.0 and 3.0 for a8a0650, and 0.67, 0.58 and 0.30 for 0.1.0.
