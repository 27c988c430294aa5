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
