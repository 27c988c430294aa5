# A small writer beside a bulk writer

## Problem

A bulk writer should at most double a small writer's p99, also from another gateway, and still get 125 MiB/s. Release 0.1.0 counted small writes in the
gateway, so it saw only its own, and its one part of 64 KiB per round trip left the bulk writer about 80 MiB/s.

## Design

The node sees every writer, so it detects the contention and answers a bulk write with `Contended`. The owner does the pacing. A queue in the node was designed
and not built: the held writes would already have passed through the link and the node's thread ahead of the small one, and every later request of their
session, a fence included, would have had to wait behind them.

The owner sends a part when its window is empty, and otherwise when 140 MiB/s needs one. So a fast disk gives it more, and a slow one costs the small writer
instead. Acknowledgements are its only clock, and it sends at most five parts at once, so the minimum holds up to a round trip of about 2 ms.

## Measurements

`scripts/benchmark --size 256M --volumes 2 depth1:2 bulk:5 -- --gateways 2`, on an idle 32-core virtual machine with all three nodes on one disk. The two
variants alternated. Times are in ms.

| variant | alone: p99 | beside the bulk writer: p50 | p99 | both writers, MiB/s |
| --- | --- | --- | --- | --- |
| **paced parts** | 0.66, 0.86, 0.93 | 0.74, 1.30, 1.07 | 1.71, 4.75, 2.64 | 145, 142, 143 |
| the same, and a part waits up to 1 ms for another write's commit | 0.82, 0.91, 1.12 | 1.37, 1.19, 1.52 | 5.01, 4.18, 4.42 | 142, 142, 142 |

The rate is met. **The p99 grows 2.6 to 5.5 times, so that goal is missed.**

I guessed that the parts' own commits kept both of the log's commit slots busy, and that a small write waited for one. The second variant tested that, was no
better, and was dropped. What remains is probably the device: 140 MiB/s in three logs and three images is 840 MiB/s, 40% of its sequential limit. No trace
confirms that, and nodes with a disk each were not measured.
