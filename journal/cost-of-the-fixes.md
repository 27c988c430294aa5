# What the fixes cost on the main job

`scripts/demo` ran alternately at 6563faf and a1e7974, three times each, on an idle AMD EPYC machine with 32 cores. No run had a failed request or a wrong answer, and none needed an operator.

| | 6563faf | a1e7974 |
| --- | --- | --- |
| time to full redundancy, s | 3.4, 5.0, 6.1 | 3.3, 3.6, 3.7 |
| write p99 while healthy, ms | 4.9, 3.8, 4.0 | 4.0, 4.5, 4.5 |
| write p99 at the rack's failure, ms | 2.8, 3.2, 3.7 | 7.4, 5.9, 4.3 |
| write p99 during the resync, ms | 5.4, 8.7, 6.3 | 6.9, 8.8, 7.1 |
| ejections, of which the failed rack causes 24 | 24, 24, 24 | 24, 24, 24 |
| longest write at the rack's failure, ms | 17, 22, 21 | 21, 25, 19 |
| CPU time, s | 107, 111, 119 | 102, 110, 108 |

The margin to 10 ms is small: an experimental version of the sources' pacing exceeded it in two of five runs. Without that pacing, the resync was shorter and disturbed the writes more:

| earlier comparison | resync p99 there, ms | at 6563faf |
| --- | --- | --- |
| b9be05e, with 35, 33 and 24 ejections | 24.1, 17.7, 5.3 | 7.8, 5.9, 6.9 |
| e9e936b | 16.1, 7.0, 9.2 | 6.6, 7.9, 9.5 |
| b1edb37 | 8.1 to 9.2 | 6.0 to 7.5 |
