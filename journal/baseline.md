# The baseline

The first commit that does the whole job is `80bd44b`, "Baseline: run the main job end to end".
Later versions are measured against it. Nothing in it is tuned on a running cluster.

## The main job

`mirrorvol bench rack-outage` with its defaults: 3 racks of 2 nodes, 24 sparse volumes of 1 GiB, 2,000
requests/s of the cloud mix, rack 0 killed for 20 s. One run on a shared 32-core virtual machine with one disk.

| Phase | Write p50 | Write p99 | Longest write |
| --- | --- | --- | --- |
| Healthy | 1.33 ms | 2.91 ms | 5.6 ms |
| Failure | 1.18 ms | 17.4 ms | 43 ms |
| Degraded | 1.26 ms | 14.5 ms | 38 ms |
| Resync | 1.90 ms | 5.05 ms | 9.1 ms |

Full redundancy came 6.5 s after the rack's return. Resync copied 669 MiB for 602 MiB changed, and all images were identical.

## The data path

`scripts/benchmark` on an idle 32-core virtual machine: three nodes on one disk, 8 prefilled volumes of 640 MiB, three runs.
[docs/performance.md](../docs/performance.md) has the method and the other rows.

| Row | Runs |
| --- | --- |
| 4 KiB uniform writes/s | 11,567, 10,419, 10,693 |
| Their p99, ms | 44.8, 44.8, 50.1 |
| Their CPU time, us | 164, 154, 159 |
| Zipf 0.99 writes/s | 11,654, 25,521, 12,336 |
| Depth 1, p50, ms | 0.684, 0.684, 0.676 |
| 4 KiB reads/s | 71,793, 77,280, 77,244 |
| Sequential MiB/s | 256, 313, 302 |
