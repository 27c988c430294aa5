# Checkpoints yield to commits, and four commits overlap

## Problem

With 30 nodes on a disk that is capped at 410 MiB/s, the write p99 was 42 ms after a resync had ended, from checkpoints alone. A checkpoint [followed the fill level](checkpoint-pacing.md) at once,
and one step in flight is already hundreds of MiB/s on a fast device. So every burst of writes was doubled by a burst of image writes, also while commits were queueing.

The mean cannot fall: 52 MiB/s from guests is 156 MiB/s in logs before their headers, and about 120 MiB/s in images. Only the bursts can.

## Pacing

Four clusters of six nodes ran at the same time on a busy machine, each in a cgroup with its own cap, at 500 requests/s of the cloud preset for 30 s. Each cell is one run's write p99, in ms.

| variant | 110 MiB/s | 76 MiB/s |
| --- | --- | --- |
| Before | 10.5 | 80 |
| Four commits in flight | 10.1 | 21 |
| That, and a lag of up to 4% is spread over 2 s | 10.0 | 13 |
| That, with 10% | 10.1 | 10.6 |

The last rule's rate rose steeply with the lag: by calculation 2.6 times after a pause of 300 ms. The kept rule follows the writers' mean rate over 4 s instead, so the same pause adds a fifth.
That allows a pause after each commit of over 5 ms.
At 72 MiB/s, the first, second and fourth variants had 57, 72 and 16 ms, and the kept rule **10.5 ms**. That last build also had later changes outside the engine, so the gain is not the rule's alone.
A longer pause was rejected by calculation. The work must end before the next overlay is full, so it would return at up to 2.5 times the writers' rate, and could then not yield at all.

## Commits in flight

Three `storage_bench` processes of ten nodes each shared one disk at the same time, so each row has the same noise. The cells are the p99 of a commit, in ms.

| writes/s for each node | 2 | 4 | 16 |
| --- | --- | --- | --- |
| 200 | 9.9 | 9.0 | 9.3 |
| 200 | 9.4 | 8.2 | 8.4 |
| 400 | 42.5 | 45.4 | 46.4 |
| 400 | 21.2 | 17.0 | 16.4 |

Four are kept. Alternating runs of 2 and 8 showed no difference above that machine's noise (7.0, 10.1, 7.0 against 8.2, 7.0, 9.7 ms), and equal counts of requests and flushes.

A commit is still a write, a flush and, on ext4 without a journal, the log's inode. No documented interface avoids the inode.

## Memory

One engine took uniform writes for 24 s into four sparse volumes of 30 GB, with a backlog of 4 MiB. Its tables grew to 444 MiB, 14 times the cache.
The process had 233 MiB of anonymous memory, against 228 MiB of limits and the benchmark's own 8 MiB. Fully written volumes with cold caches were not measured.

## CPU and device limits

| finding | change |
| --- | --- |
| Dropping a full overlay stopped the node's thread for about 3.5 ms, by its share of a profile. Planning one takes about 1.5 ms | It is dropped 1,024 blocks at a time. Planning is unchanged. Not timed |
| A read cleared its buffer, and then copied it | It returns the buffer if one request has read all blocks. Not timed |
| At 60,000 writes/s on tmpfs, 39% of a node's samples are tmpfs writes in other threads. Copies are 6%, allocation 4%, the overlay's tree 3%, hashes 1.5% and the checkpoint 2% | None. No single change in the engine promises more than 3% |
| Three engines without a network made 24,400 uniform writes/s each: 65,000 requests/s beside their logs, on a disk where fio had 91,000. A window of 8 MiB gave 23,500 | None. The device's random writes are the limit |
| They overwrote 294 MiB/s each, 1,790 MiB/s at the device. A window of 8 MiB gave 318 | None. Writing large requests once needs a [block map](log-bypass.md#what-a-safe-bypass-would-need) |
| A cluster made first writes of 1 MiB at 0.57 times the QEMU mirror's rate, against 1.0 to 1.1 earlier. Three engines on a busy machine, alternating, had 232, 227 and 260 MiB/s each without this pacing and with two commits, and 265, 264 and 258 with both changes | None. These runs do not implicate the pacing, and the cause is not known |
