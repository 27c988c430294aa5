# What the fixes cost on the main job

`scripts/demo` ran alternately at 6563faf and b1edb37, three times each, on an idle AMD EPYC machine with 32 cores. No run had a failed request or a wrong answer, and none needed an operator.

| | 6563faf | b1edb37 |
| --- | --- | --- |
| time to full redundancy, s | 5.3, 2.9, 4.1 | 2.8, 2.7, 2.9 |
| write p99 while healthy, ms | 6.0, 4.5, 4.4 | 3.8, 4.2, 4.9 |
| write p99 during the resync, ms | 6.0, 6.8, 7.5 | 9.2, 8.1, 8.5 |
| longest write at the rack's failure, ms | 19, 21, 20 | 25, 45, 47 |
| CPU time, s | 117, 109, 113 | 102, 104, 108 |

The resync is shorter and its p99 is higher, probably through the single pacer. The longest write at the failure has grown. Neither was bisected.
