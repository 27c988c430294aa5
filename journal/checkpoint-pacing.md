# Checkpoint pacing and the healthy tail

## Problem

Resync can only be invisible if the healthy p99 is low. With 30 nodes on one disk, the Baseline's per-second write p99 was 4 to 5 ms until the first
checkpoints, and then 7 to 65 ms. A checkpoint always kept 256 KiB of cost in flight, so it ran as a burst, and nodes that fill at the same rate burst together.

## Method

3 racks of 10 nodes, 3 gateways, 600 sparse volumes of 1 GiB, `mirrorvol bench --preset cloud --rate 4000` for 21 to 30 s, on otherwise idle 32-core virtual
machines. **Each row is one run**, and the rows come from three machines, so only large differences count.

| variant | p50, ms | p99, ms | typical second's p99 during checkpoints |
| --- | --- | --- | --- |
| Baseline | 3.2 | 40 | 7 to 65 |
| proportional pacing and dense allocation, 4 gateway threads | 6.5, 2.6 | 6,300 (host stall), 26 | 8 to 13 |
| the same, 1 thread in each node and gateway | 2.2, 2.5 | 15, 9.6 | 7 to 14 |
| that, with the overlay touched at start-up | 2.0 | 7.3 | 4.4 to 7 |
| 2 gateway threads, quadratic window, steps of 256 KiB | 2.0 | 227 (host stall) | 4.6 to 7.5 |
| 2 gateway threads, without dense allocation | 2.7 | 3,200 (host stall) | 9 to 17 |
| all of the kept changes | 1.9, 2.1 | 6.4, 7.4 | 5.2 to 8 |
| the same with 200 GiB volumes | 2.1 | 6.9 | 5.1 to 8 |

## What was kept

- **Progress follows the fill.** Every operation has a cost, syncs included, and the checkpoint takes a step only while writers are ahead of it. Otherwise it runs at 8 MiB/s.
- **The window grows with the square of the lag.** With a linear window, a 100 ms burst on one hot volume opened it fully, just when the disk was busiest.
- **`fallocate` before scattered first writes.** 12,000 random first writes to a 200 GiB file touched 803 block groups without it and 2 with it. Adjacent physical
  blocks also merge in the block layer: 149,000 merges in a run, against 8,000.
- **A worker prefaults the overlay in huge pages.** A first touch of guest memory is slow under nested paging, and a node touches its whole overlay in its first two checkpoints.

## Wrong guesses

- I took the stalls of several seconds for a pacing bug, or for lock convoys in `fallocate`. `/sys/block/vda/stat` showed the device's flush time rising from 0.1 ms to
  as much as 5.6 ms while fewer requests reached it. They began about 30 s after 8 GB of logs had been formatted, which fits write-back on the host. The first stall, of 7 s, has no such record.
- The first version gave a failed store a deadline in the past, and the simulator spun on it.
- Benchmark rows of 3 s showed sequential writes at 50 MiB/s. They measured the previous row's checkpoint, so rows now have a ramp.

## Not done

- On ext4 without a journal, `fdatasync` writes the inode whenever its modification time has changed, which at low rates is every commit. Flushing the device through a
  clean file instead took 30 concurrent logs from p50 379 and 465 us to 251 and 352 us. No interface promises that this makes the log durable, so it is not used.
- Before any checkpoint the p99 is 3.4 ms, while the device answers in 0.1 ms. The rest appears to be about nine wake-ups of idle virtual CPUs per write: one direct write takes 70 us
  in a loop, and over 300 us after a sleep of a few milliseconds. Polling would hide that, at a core for each process.
