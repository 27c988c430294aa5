# All nodes of a resync see the same latencies

## Problem

Beside guests with bursts of writeback, a resync raised the write p99 from 9 to 13 or 16 ms, although the [pacer](latency-first-pacer.md) held 10 ms in its model.
A trace of every sample and permit on 30 nodes, on a loaded machine, showed three causes that the model lacked.

| cause | evidence |
| --- | --- |
| The nodes saw about half of the guests' p99 | 11 to 17 ms against the clients' 18 to 33. A write carried only its volume's last latency, measured from its sequencing. A batch became one maximum and interpolated values, and a contended volume's were dropped |
| Each node judged by its own volumes | At one moment the targets allowed 5 to 1,361 MiB/s, and most sources 1 to 2. Nodes with a bursty volume yielded to latency that they had not caused, and finished last |
| The allowance for a slow network applied to a busy disk | Up to six of ten targets sat at its 128 MiB/s. In a burst a write waits for several commits, so the node's own share of the tail looked small |

## Options

| option | result |
| --- | --- |
| One extent in flight at the device for each node, at a fixed 64 MiB/s | p99 295 ms in one loaded run, and the busiest volume then took 10 s alone. Ten such windows still saturate one device |
| A threshold from the gateway's p99 before the resync, without probes | Not built. On a shared disk that p99 belongs to two racks, and cannot be reached with three |
| The gateway's p99 as one number | Not built. A mean of quantiles is no quantile, and the node also needs the mean |
| **A histogram from each gateway, beside a write** | Chosen. It needs format 7, and no packet of its own. The node's own samples remain as a looser limit, since one slow disk is a small part of the reports |

## The model

`scheduler/tests/model.rs` gained skewed volumes, batches, the delay of installs, a device behind the throttle, finite work and separate disks. The former pacer gets perfect samples there, so the model understates its fault.
The constants come from an evolutionary search over 26 conditions, and were then rounded and checked on other seeds. Cells have the mean p99 in ms, and the seconds to the end.

| condition | healthy | former pacer | present one |
| --- | --- | --- | --- |
| skewed guests | 4.7 | 7.6; 9 | 6.7; 12 |
| bursty guests | 8.0 | 8.9; 12 | 8.2; 26 |
| the same behind a throttle with slices of 100 ms | 7.0 | 19.3; 26 | 8.1; 23 |
| skewed guests behind that throttle | 4.7 | 14.3; 28 | 8.9; 27 |
| bursty guests that miss the target alone | 19 | 22; 32 | 20; 65 |
| a network with a median of 24 ms: total MiB/s | 107 | 107; 392 | 107; 863 |

So the p99 now wins more clearly, and a resync beside guests near or above the target takes about twice as long in the model.

| change | its effect in the model |
| --- | --- |
| The sixth power of the latency, capped at 1.35 times the threshold, instead of the fourth, capped at 2 | Skewed guests behind the throttle: 11.0 to 9.2 ms |
| A window of 40% of the target, not 75% | A token bucket that runs empty: 13.8 to 11.6 ms |
| The recent tail load is a mean of what was observed, and no longer starts at 0 | Not timed alone. A returning node had searched at full speed for its first second, whatever the p99 |
| A second probe confirms a foreign cause | With other constants, the worst of the throttled runs fell from 33 to 15 ms |
| Probes excuse only stalls as long as their own | A throttled disk behind a noisy network: 34 to 20 ms |
| The allowance starts at 8 MiB/s, from a reference of a whole second | The noisy network: 696 to 1,096 MiB/s |

## Real processes

One run each on an idle machine, on ext4 on a loop device in memory, with development builds. Cells have the healthy p99, the resync's, and the seconds to full redundancy. [Performance](../docs/performance.md) has the final figures.

| build | outage | `bursty` | capped at 410 MiB/s | `disk` |
| --- | --- | --- | --- | --- |
| 69e044ac | 40 s | 8.7; 13.1; 8.3 | | |
| reports, and checkpoints that pause | 40 s | 9.1; 10.6; 8.3 | 8.6; 12.7; 13 | 3.8; 9.2; 6.0 |
| the same at 1 MiB/s | 40 s | 8.3; 7.5; unfinished | | |
| nearly the present constants, earlier checkpoints, and no rate for bursts | 60 s | 9.1; 9.5; 10.1 | 10.0; 10.9; 23, and 8.3; 10.1; 20 | 3.5; 7.7; 7.8 |
| the same with a threshold that is 8% lower, and a slower search | 60 s | 9.6; 8.8; 11.4 | 10.1; 9.7; 21, and 9.0; 9.6; 21 | 3.8; 6.8; 7.6 |

The clients had a p99 of 9.5 ms while the reports' tail load was 0.6, so the gateway sees less than they do. It now adds 10% to its reports, which has about the effect of that lower threshold. The search kept its speed.

Beside six bulk writers the resync took over 30 s at 8.7 and 9.7 ms, because their latencies gave every node a baseline. Leaving out writes of over 512 KiB changed nothing, since NBD splits a request before the owner sees it.
A volume is now left out by its share of large writes.

## What failed

- **Lowering the rate at an overload with a baseline too.** Foreign stalls then cut the rate from 339 to 69 MiB/s.
- **The lower of two baselines.** Each is noisy, and their minimum starved the copy.
- **Own writes at 1.2 times the target.** A p99 of 9 ms that the resync does not raise then held it at 72 instead of 886 MiB/s.
- **Timing on a busy machine.** The same build's p99 without a resync ranged from 3.5 to 11.5 ms there, also while its other work was limited to four cores.

## What remains

- The model is chaotic, and several of its tests pass by less than a tenth. Shifting the buckets by one rounding failed two of them.
- A throttle shows its limit only by a stall, so the search pays for one or two.
- One target whose disk is seven times slower than the others holds those at about a third of their possible rate, since its writes are in everyone's reports.
