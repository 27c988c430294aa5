# Slow nodes in a noisy fleet

## Problem

On 90 virtual machines [a sixth of the volumes were degraded](bugs/noisy-fleet-stayed-degraded.md) without a fault. One slow node of 90 degrades 3.3% of them, so a target of 2% means that noise must usually eject none.

## What the machines showed

A build that printed each node's mean lag ran on 90 machines at 30,000 writes/s. The median node's p99 lag was 6 to 8 ms on most gateways. The worst nodes' mean lags formed a continuum, such as 8, 6, 5, 4, 4, 2, 2 ms, and never exceeded 12 ms.
The nodes with a verdict were often not the worst: one with 1 ms stayed out beside one with 5 ms, because its hold time had doubled.

## Options

| option | result |
| --- | --- |
| A cap on the share of degraded volumes | Not built. One slow node of three degrades all volumes and must still be ejected, and noise would use up the cap before a real fault |
| A budget of degraded time | Not built. Its burst must cover a real slow node for minutes, and noise would spend that first |
| Slow nodes in three racks mean noise | Not built. A gateway does not know the racks |
| Three nodes with the evidence for a verdict mean noise | Run on the machines. A gateway needed up to a minute to collect three, and kept two nodes out meanwhile |
| **Three nodes whose mean lag exceeds the median node's by 2 ms mean noise, and then only an outlier is slow** | Chosen. It needs no verdict first |

An outlier has four times the median node's p99 lag, so a slow rack in a quiet fleet, which also has three lagging nodes, is still ejected.
That rule alone readmitted a node that was 30 ms slower in the heavy-tailed model, where two pausing nodes made it the third. So six times the third-worst mean lag suffices too.

## The model

In `crates/core/tests/health/fleet/noisy.rs` a tenth of 90 nodes lose 40 to 56% of their time. Ranges are of four seeds of 40 s.

| mean lag of an outlier, over the median p99 lag | degraded volumes | write p99, ms | a node that is 60 ms slower is ejected after |
| --- | --- | --- | --- |
| no such rule | 22 to 29% | 19 to 21 | over 2 s, because noise had drained the budget |
| 3, with the budget | 1.9 and 2.3% in two seeds | 39 to 41 | under 2 s, but one of 100 ms was not |
| **4, without the budget** | 0.3 to 1.3%; 0.2 to 0.8% with the second rule | 39 to 43 | 0.8 s |
| 6, without the budget | 0.01 to 0.9% | 39 to 43 | 1.7 s |

So the ejections did shorten the model's tail, at the price of a quarter of the volumes' third copy. `majority` hides the slowest member without that price.

## Replacement

The controller counts a replica as flapping only while it is offline or quarantined. An ejected one keeps its session and is reported as behind, so no ejection counts.
A session still ends if an ejected replica falls 8 MiB behind its peers, and that does count.

## The machines

With the final rule, [no volume of 600 was degraded](fleet-runs.md#results) when healthy, at a write p99 of 1.16 times the probe's. With the first rule on six gateways and none on three, 29 were, at 1.12 times. These are single runs on different machines.
