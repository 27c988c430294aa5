# EIO while every disk stalled

- **Found by:** A model that reran a script of scattered writes while other work saturated the one disk of all three nodes.
- **Symptom:** Each node reported an operation of over 5 s, and plain writes got EIO in 4 of 5 runs. Their latency was not recorded.
- **Cause:** Not reproduced. The node's 5 s only change its status. By reading, a whole-block write without snapshots gets EIO only at `io_timeout`, so the disk probably held those writes for 30 s.
- **Tried:** The table has runs of 100 s on real processes, with delays that strace injected. No write failed, and each volume was healthy within about 2 s afterwards.
- **Test:** `writes_outlast_a_stall_of_every_disk_that_ends_within_the_io_timeout` hangs all disks until 29 s after the first write. It needed no change of the product.

| delay on the three nodes | slowest write |
| --- | --- |
| 6 s for each commit and sync | 12 s |
| 5.2, 7 and 9 s | 24 s |
| 12, 10 and 6 s | 28 s; 24 s with `eject_timeout` at 1 min |
| 10, 10 and 0.1 s | 20 s |
| 12 s for each sync, under the script's workload | 13.5 s |

While every operation stays that slow, a write can wait for several in turn, also because the owner ends and reopens the session of a lagging member. In the simulator,
whose engine checkpoints every few writes, 24 concurrent writes then exceeded 30 s from about 1.3 s for each operation.
