# What the fixes cost on the main job

`scripts/demo` ran alternately at 6563faf and b9be05e, three times each, on an idle AMD EPYC machine with 32 cores. No run had a failed request or a wrong answer, and none needed an operator.

| | 6563faf | b9be05e |
| --- | --- | --- |
| time to full redundancy, s | 3.7, 5.3, 4.8 | 3.2, 2.9, 2.3 |
| write p99 while healthy, ms | 5.3, 3.5, 4.1 | 4.0, 3.3, 3.9 |
| write p99 during the resync, ms | 7.8, 5.9, 6.9 | 24.1, 17.7, 5.3 |
| ejections, of which the failed rack causes 24 | 24, 24, 24 | 35, 33, 24 |
| longest write at the rack's failure, ms | 20, 16, 19 | 21, 21, 23 |
| CPU time, s | 110, 112, 112 | 100, 100, 94 |

The resync is shorter, but its p99 missed 10 ms in two runs, and those two had additional ejections. The cause was that [sources did not pace](sources-did-not-pace.md).

| earlier comparison | resync p99 there, ms | at 6563faf |
| --- | --- | --- |
| e9e936b | 16.1, 7.0, 9.2 | 6.6, 7.9, 9.5 |
| b1edb37 | 8.1 to 9.2 | 6.0 to 7.5 |
