# What the fixes cost on the main job

`scripts/demo` ran alternately at 6563faf and e9e936b, three times each, on an idle AMD EPYC machine with 32 cores. No run had a failed request or a wrong answer, and none needed an operator.

| | 6563faf | e9e936b |
| --- | --- | --- |
| time to full redundancy, s | 6.0, 5.5, 5.2 | 3.3, 2.5, 3.1 |
| write p99 while healthy, ms | 6.6, 4.9, 5.4 | 3.8, 4.2, 4.4 |
| write p99 during the resync, ms | 6.6, 7.9, 9.5 | 16.1, 7.0, 9.2 |
| longest write at the rack's failure, ms | 20, 22, 23 | 23, 30, 22 |
| CPU time, s | 132, 131, 119 | 109, 106, 109 |

The resync is shorter, and one run's p99 missed 10 ms, probably through the single pacer. That was not bisected.
The same comparison at b1edb37 gave a resync p99 of 8.1 to 9.2 ms against 6.0 to 7.5 ms, and longest writes of 25 to 47 ms against 19 to 21 ms.
