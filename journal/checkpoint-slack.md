# A checkpoint starts early, and yields for longer

## Problem

In `scripts/measure-rack-outage disk`, samples of 3 s showed the slow periods at 240 to 300 MiB/s, for 9 to 15 s. They began 10 to 30 s after the resync had raised the device above 400 MiB/s.
I infer a limiter on the host. The logs alone need 185 MiB/s, so they fit. But a checkpoint could [fall behind](checkpoint-rate.md) by only 11 MiB, 2 s of a node's writes.

## Options

| option | result |
| --- | --- |
| Write large requests once | [Removed](second-copy.md) |
| Run at 2.5 times the writers' rate while commits are fast | Rejected by calculation: nodes that fill together would write 530 MiB/s |
| Start at half of the fill level, and spend the other half on pauses | Kept. It costs 2 to 4% more image bytes in a model, at equal memory |
| Lower the rate with the commits' excess time, and raise it over 8 s | Kept. With pauses of 250 ms alone, the device stayed at its limit |
| An overlay of 320 instead of 192 MiB | Kept. A usual checkpoint has 80 instead of 96 MiB, and can fall behind by 83 MiB |

## Measurements

Each row alternated with the same earlier build on an idle machine. Cells are the resync's write p99 in ms. An asterisk marks a run with 9 s or more of throttling.

| build | before | after |
| --- | --- | --- |
| The early start alone, both builds without LTO | 236\* with 4 stolen cores, 22, 145\* | 40\*, 48\*, 72\* |
| All three, and the other crates' changes | 48, 158\*, 1,524\* | 397\*, 16, 8.7 |

**Only the early start shows a gain:** while throttled, the device's mean wait was 1.1 to 2.4 ms, against 1.7 to 6.8. The other two were not measured alone, and their one throttled run was no better than before.
In it, that wait was 1.3 and 1.9 ms in the first 6 s, and 4.7 to 5.8 ms in the next 9 s. That fits the busiest nodes using up their slack, or the resync taking what the checkpoints gave up. I did not separate these.

## What remains

Guests, checkpoints and the file system need about 300 MiB/s, so no pacing holds the latency on a disk that stays at 250. The plain probe's p99 was 0.7 to 1.04 times the volumes' in these resyncs, except in the run with stolen cores.
A longer deferral needs checkpoints that read their blocks back from the log, so that its 512 MiB and not memory bound the slack.
