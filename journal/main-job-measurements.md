# Where the main job stands after the rework of its tail

## Problem

The rework changed the links, the node's threads, the detector, generation changes, the pacer and the engine at once. Each part was timed on 8 cores. These are the whole system's figures, mostly single runs.

## Ninety machines, at 005aef6

`docs/scale.md` has the table. Over the floor, p50 and p99 were 1.23 to 1.33 and 1.13 to 1.31, where a8a0650 had about 2.3 and 1.4 in an earlier run on other machines.

- A mistake in the driving script left one of nine gateways idle in the outage, so the load was 26,700 writes/s. The images were not compared.
- The report splits the affected volumes by whether they also have a replica in the second rack. The larger group had a resync p99 of 15.7 ms, and the smaller 22.8.
- Two gateways ran two load generators at once in the alternation, and are left out of its medians. Their extra load reached the nodes.
- The rack copied 37, 59, 72, 87, 97 and then about 110 MB/s in successive seconds, by the controller's smoothed rate. The p99 had already risen by a quarter, so a higher ratio needs cheaper blocks.
- There were 502 ejections, 53 of them for the failed rack. Nearly all others came at the minimum timeout of 20 ms. `health.md` has the change that followed, which has not run on a fleet.

## Six hundred volumes on one disk

| commit | machine | p99, ms: healthy; degraded; resync | ratio |
| --- | --- | --- | --- |
| b596776 | quiet | 5.1; 9.2; 46.6 | 2.3 |
| 49baa9b | with a few builds | 10.9; 12.5; 52.2 | 2.3 |
| a8a0650 | the same | 6.3; 6.3; 17.2 | 1.7 |

The new pacer reaches its minimum rate, and the old one did not: it copied 60 to 90 MB/s where the new one copies 100. `/proc/diskstats` shows the limit. At 100 MB/s the disk wrote 550 MB/s in
25,000 requests, a flush took 0.5 ms instead of 0.1, and the best second of a later checkpoint was 600 MB/s in 30,000. The guests alone need 320 MB/s and 21,000 requests on three replicas.

So a ratio of 4 did not fit on that host's disk while a copied block is written twice. **The next design is to install scattered blocks past the log**, which removes 100 of the 550 MB/s.

### The ramp of checkpoint sizes is removed

A returning node started with small checkpoints, so it wrote its installs to the images during the resync instead of after it. One build at d70829f switched the ramp by a variable. It ran on two fresh machines of 32 cores, in this order:

| machine | ramp | p99, ms: healthy; resync | ratio |
| --- | --- | --- | --- |
| 1 | off, with huge pages always | 6.9; 10.6 | 2.9 |
| 1 | off | 7.7; 10.1 | 3.3 |
| 1 | on | 8.0; 17.9 | 3.4 |
| 2 | off | 4.4; 13.6 | 3.3 |
| 2 | on | 6.1; 18.7 | 4.5 |
| 2, contended: its CPUs waited 313 s for the host, against 2 s or less in the others | off | 7.2; 60.4 | 2.1 |

That is two quiet pairs, short of three, and the ramp had the higher ratio in both. It went because the p99 counts first. On 8 saturated cores it had lowered the healthy p99 (`shared-disk.md`).
The same code gave 18 ms here and 47 ms above, so the host's disk matters more than the ramp.

## Nine hundred nodes on one machine, at b596776

The resync took 4.2 s at a p99 of 34 ms, where a8a0650 had 573 to 655 ms. But the healthy p99 was 26 ms, and 516 ms while the rack was away, with one stall of 0.9 s. It was not traced.
Two guesses: all nodes start their first checkpoint at the same 4 MiB of new data, or after the same 10 s without a write.
