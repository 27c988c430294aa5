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

## The fixes after 9bd625d9

9bd625d9 and 69e044ac alternated three times on 32 cores, with the [method and commands](where-the-time-goes.md#method) of the main job. The host stole CPU time in the runs marked with *, up to 10.8 cores.
No run had a failed request, a wrong answer or unequal images.

| | 9bd625d9 | 69e044ac |
| --- | --- | --- |
| one disk: write p99, healthy, ms | 3.7, 3.6, 5.5* | 3.0, 15.4*, 3.7* |
| in the resync | 10.2, 10.2, 12.0* | 10.2, 10.4*, 11.8* |
| full redundancy, s | 23.8, 9.2, 19.4* | 9.4, 10.1*, 18.9* |
| 900 nodes: write p99, healthy, ms | 5.4, 5.1, 5.1* | 4.8, 78*, 4.9* |
| at the failure | 21, 27, 37* | 25, 68*, 30* |
| in the resync | 14.6, 7.4, 23* | 7.4, 11.6*, 10.6* |
| at 12,500 writes/s | 34, 11.9, 14.8* | 8.6, 2,490*, 32* |
| the nodes' and the gateways' cores, healthy | 7.6, 7.0, 8.1* | 7.3, 10.9*, 7.6* |
| false ejections | 3, 0, 0* | 0, 3*, 0* |
| one volume on tmpfs, NBD: 4 KiB writes/s at depth 1 | 4,390, 4,480, 3,660* | 3,900, 3,550*, 4,410* |
| at depth 128 | 82,400, 90,900, 80,000* | 83,000, 68,400*, 81,900* |
| 4 KiB reads/s at depth 1 | 3,420, 3,550, 3,010* | 3,510, 3,070*, 2,920* |
| at depth 128 | 93,100, 112,700, 67,400* | 85,400, 31,800*, 71,900* |
| 1 MiB writes/s | 909, 929, 620* | 925, 434*, 858* |

These runs show no cost. But only one of 69e044ac had a quiet host, and each row of one volume lasts 2 s, so a cost of 10% would not show.

### One volume, with longer runs

9bd625d9 and d0b1596f alternated five times on 32 quiet cores. One volume of 1 GiB was on three nodes on tmpfs, and the same generator loaded it over NBD. The runs at depth 128 lasted 8 s, and the others 3 or 4 s. The figures are medians, with ranges.

| requests/s | 9bd625d9 | d0b1596f |
| --- | --- | --- |
| 4 KiB writes at depth 1 | 4,310 (2,860 to 4,680) | 4,180 (3,930 to 4,920) |
| at depth 128 | 74,100 (69,000 to 74,900) | 74,600 (69,700 to 79,100) |
| 4 KiB reads at depth 1 | 3,210 (3,020 to 3,720) | 3,390 (3,110 to 3,420) |
| at depth 128 | 84,200 (77,800 to 87,800) | 83,700 (81,100 to 94,300) |
| 1 MiB writes | 863 (846 to 883) | 870 (843 to 902) |

Every median lies within the other release's range, so the nodes' queues and the later fixes cost nothing that these runs can show.
