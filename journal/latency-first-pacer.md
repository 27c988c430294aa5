# A pacer in which the latency target wins

## Problem

At 6e9e929 a resync had a minimum rate of three times the rate at which its replicas fell behind, whatever the latency. On a disk that throttles to 410 MiB/s that is an
overload, and the p99 exceeded 1 s. The rate also grew by at most 10% in 50 ms, so a resync that takes 1.5 s unpaced took 4.5 s.

The hard part is the cause. A node must yield if it causes the excess and keep copying if it does not, from about 200 latencies per second, on a disk that 29 other nodes share.

## Method

`scheduler/tests/model.rs` runs 30 real schedulers against one queueing disk, with an open-loop foreground of 310 MiB/s. A run of 25 s takes 50 ms, so every rule was tried on
twenty conditions with four seeds each. The model's figures are means of those seeds, with the resyncs' total rate in MiB/s. It has no checkpoints and no CPU.

## The design

| part | why |
| --- | --- |
| One integrator on the mean fourth power of the latency, as before | It uses every sample |
| A search gain that applies only while the last 2 s had room | It finds 1,600 MiB/s in the model within a second, and approaches a known limit slowly |
| The work in flight takes 7.5 ms at the present rate, not 30 to 90 ms | A slow disk slows the copy at once, without any sample |
| The threshold falls as the rate rises | Nodes on one disk converge to similar rates, and a source is not the limit by chance |
| A probe at 1 MiB/s, at the same Unix time on all nodes | It decides the cause. It replaces the pauses, the surge detector, the minimum rates and the priority that bypassed a source's pacer |
| If the probe is slow too, the integrator controls the mean latency | A mean needs few samples, and a wrong verdict costs 20% of it, not a multiple of the p99 |

## What each change gained

| change | evidence |
| --- | --- |
| The new integrator, window and probe | Nine nodes on tmpfs, 30 s outage, a loaded machine, one run each: 7.8 s to full redundancy became 2.2 s, at a p99 of 10.1 and 11.0 ms |
| The search gain remembers 2 s instead of 0.5 s, and the start is 8 instead of 16 MiB/s | A throttle with slices of 100 ms: p99 from 20 to 28 ms to 14 ms |
| An outlier counts up to twice the threshold, not 1.5 times | The same: 12.6 to 11.4 ms. At 1.5, the equilibrium has 1.2% of the requests above the target |
| A minimum of 1 MiB/s, not 2 | A disk with 40 MiB/s to spare and a healthy p99 of 8.7 ms: 20 to 15 ms |
| Periodic probes for a node that stays below 16 MiB/s, and a verdict from 85% of the target | A healthy p99 of 9 ms that the resync does not raise: 90 to 585 MiB/s. A real run had shown it: 600 volumes with a healthy p99 of 10.4 ms copied 7 MiB/s for seconds |
| The permitted share of stalls follows that of the probes | Bursts on a throttle with slices: 35 to 16 ms. A quiet machine had shown it, with a p99 of 438 ms under a cgroup's limit |
| The reference is the lowest mean, which rises by a factor of e in 15 s | Not timed alone. With a mean of 400 requests from the last probe instead, a nearly saturated disk went from 38 to 139 ms: each probe took the remaining queue for normal |
| One overloaded interval sets the next one to 1 MiB/s | A token bucket that ten targets at 35 MiB/s empty: 22.6 to 9.6 ms, at the same rate. A quiet machine's disk has such a bucket |
| The mean's margin is 20%, not 30% | A healthy p99 of 8.9 ms on a throttled disk: 13.5 to 12.0 ms |

On real processes, each in one run on a loaded machine unless noted:

| case | 6e9e929 | all changes, with those of the store and the gateway |
| --- | --- | --- |
| nine nodes on tmpfs, 60 s outage: catch-up ratio | 13 | 20, at a p99 of 10.1 ms. The copy ran at 320 to 460 MiB/s for 1.9 s; the nodes' start and the ramp took 0.7 s |
| a blank replica of 2 GiB on a disk | 300 MiB/s | 480 MiB/s |

The blank replica on tmpfs stays at 740 MiB/s. Its event loop is no longer the limit: seven writer threads spin on the image's inode lock, so a larger window of pulls cannot help.

## What failed

- **A search that forgives its first stall.** One stall of 30 ms ends the search for 4 s, and cost a real node that long. Forgiving it raised the p99 under stalls that the resync causes from 12.6 to 17.5 ms.
- **No search for 30 s after a collapse of the rate.** It gained little on a token bucket, 22.6 to 18.1 ms, and cut the rate under foreign stalls from 283 to 58 MiB/s.
- **A fixed bound on a stall's weight.** At 1 the resync may stall a third of the time. At 6, stalls with another cause cut its rate from 608 to 36 MiB/s.
- **Comparing the recent mean with the probes' mean.** It gave 23 ms with bursts and 104 MiB/s with foreign stalls, worse than the share of stalls in both.
- **A floor under the rate of a node with a baseline,** so that its peers cannot starve it. It raised the throttled disk's p99 from 8.5 to 10 ms. One node of ten therefore sometimes stays at 2 MiB/s until its peers finish.

## Open

- A throttle in time slices adds no latency below its limit, so the search overshoots once: the first second has a p99 of 37 ms in the model.
- Nothing shows that a token bucket is about to be empty. If ten targets copy 200 MiB/s each at that moment, their windows alone queue 400 ms, and the run's p99 is 118 ms in the model.
- While the guests alone saturate the disk, the last target stays at 1 to 5 MiB/s although it could take its finished peers' share. It cannot know that it is the last, and ten such floors are an overload.
- Rare stalls that the resync causes keep the p99 at 12.6 ms. A probe is too short to tell them from a foreign cause, and the integrator aims at their mean.
- The pacer controls only the copy. A returning rack also receives the guests' writes again, and checkpoints follow the guests' load. If those alone fill the disk, no rate helps.
