# The node's write path

## Problem

A write must be durable, with its checksums, position and bitmap bit, after one commit. Three nodes on one disk should each sustain 30,000 random
4 KiB writes/s, where the disk does 91,000 to 118,000 unsynced ones in total.

## Method

`storage_bench` (crates/storage/examples): three engines on one virtio disk with ext4 (no journal, `discard`), 8 prefilled volumes of 160 MiB each,
128 writes in flight per node. Figures are per node, one for each run, and variants were alternated. **They are noisy and short**: runs lasted 1 to 4 s, a few
checkpoints at most, and the machine ran other builds and tests (load average 8 to 45). The small volumes let more writes merge than 1 GB volumes would.
Differences under about 25% mean nothing here. Figures "through NBD" are later, from whole clusters, in runs of 2 to 4 s.

## Log first, or in place behind a bitmap

The in-place variant (`--in-place`) stores no checksums or position and never clears a bit, so it is an upper bound for that design.

| | log first | in place |
| --- | --- | --- |
| 4 KiB uniform, writes/s | 34,200, 24,100 (earlier: 33,800, 24,700, 30,000) | 17,000, 15,100 (earlier: 15,400) |
| its p99, ms | 6.8, 9.3 | 14.3, 23.7 |
| 256 KiB sequential at depth 8, MiB/s | 425, 412, 463 | 460, 586, 512 |

Log first is about twice as fast for small writes. For large ones it writes every byte twice and reaches the disk's 2.6 GB/s, so **the goal of 560 MiB/s is missed**.
## Large writes through the log, or past it

The in-place column bounds what a durable bypass could gain: 8 to 42%. End to end I measured a looser bound, by leaving the blocks of entries of 128 KiB and more out of the log,
which is not durable and was never on main. Sequential MiB/s through NBD: 453 against 202 to 294 on one machine, and 502 against 305 to 384 on another, after the changes below.
So even that misses 560 MiB/s.

[log-bypass.md](log-bypass.md) has the durable bypass, and why it was removed.

| change | sequential MiB/s, 1 MiB at depth 8 through NBD | kept |
| --- | --- | --- |
| overlay in huge pages | 160, 162 to 230, 243 on a loaded machine; 289 to 305 on an idle one | yes |
| one commit at a time, of up to 2 MiB, instead of two of 512 KiB | 230, 243 to 264, 256; 229 to 294 on an idle machine | from 256 KiB in flight on |
| apply window of 4 MiB | 230, 243 to 260, 235 | no |
| write window per volume of 1 MiB instead of 4 MiB | 226 against 229; a small neighbor's p99 12.8 against 40 ms | 2 MiB |

The virtio queue has 256 descriptors and no indirect ones, and each 4 KiB page of a request takes one. That probably explains why huge pages matter.

## Direct or buffered apply

Commit 59b1f0a applies through the page cache; beb3b3c removes it.

| | writes/s | slowest second |
| --- | --- | --- |
| direct | 33,800, 24,700, 30,000 | 32,400, 20,100, 28,700 |
| buffered | 10,900, 10,900, 11,300 | 0, 0, 0 |

The buffered writes finish at once, so writers use up their whole allowance, and then stop for over a second in the sync. Paced write-back, as the tables have, was not tried for images.

## Overlay size

Zipf writes/s: 27,000, 26,800, 31,900 with 16 MiB, and 45,000, 53,500, 59,200 with 256 MiB. The default was 256 MiB, until an overloaded node with 20 replicas peaked at 566 MiB of RSS; it is now 192 MiB. One engine with 20 volumes of 200 GiB, saturated on tmpfs, peaked at 277 MiB RSS.
An overwritten block keeps its memory until the checkpoint, because the log write, the overlay and the image write share one aligned copy. By my estimate, reusing that
memory would lower the share of Zipf 0.99 writes that reach the images only from 55% to 49%, so I did not build it.

## Pacing

[checkpoint-pacing.md](checkpoint-pacing.md) has the present design. The first version counted a checksum and a block as equal progress. Table writes are cheap and finished early, so writers got half of their allowance in a burst and then starved.
Counting estimated cost instead, together with page-wise table writes, took p99 at saturation from 11.9 to 8.9 ms and the slowest second from 18,300 to 24,400 (one pair of runs; not measured separately).

Open loop at 20,000 writes/s, p99 in ms:

| setting | runs |
| --- | --- |
| 2 commits in flight, 2 MiB apply window (default) | 7.3, 3.3, 8.5 |
| 1 commit in flight | 15.0, 2.6, 56.6 |
| 1 MiB apply window | 9.6, 6.7, 13.3 |

I expected the smaller window to lower p99. It raised it in all three rounds, probably because the checkpoint falls behind and throttles writers.

## Backends

Depth 1, one node, p50 in microseconds: io_uring 161, 155, 131, 231; thread pool 219, 211, 178, 266. fio needs 160 for one 4 KiB commit, and a commit here writes 8 KiB.

On tmpfs at depth 512 the first version did 147,000, 129,000 and 104,000 writes/s. A profile showed mostly wake-ups: io_uring hands each tmpfs write to a kernel thread. With plain writes
from the workers, in batches of 128 blocks, it does 345,000, 330,000 and 205,000 (the last at load average 38).

Huge pages for the overlay did not help beyond the noise (uniform 33,800, 27,700, 29,800; sequential 478, 405, 489 MiB/s), and can stall the node's thread in compaction. They came back later, prefaulted by a worker.

## Sparse volumes

Random first writes to sparse 200 GiB volumes failed with ENOSPC while 64 GB were available. ext4 reserves space around each new block: about 4,000 writes to one 20 GiB file took 10.6 GiB out of
`/proc/fs/ext4/*/mb_groups`. Setting the file's unchanged length after an allocating scattered write releases the reservations, and the same run then took at most 1 GiB.

| first writes | writes/s |
| --- | --- |
| 1 GiB volumes, before and after that change | 22,700, 21,000; 19,300 |
| 200 GiB volumes, after | 10,600; 2,200 while other files were being deleted |

**200 GiB volumes miss the goal by a factor of three.** Each block dirties its own table page, and both need an allocation. Keeping checksum changes in a compact delta across several checkpoints
would remove much of that. Full tables larger than the page cache, which add a read per block, were not measured.

Deleting images that random writes have fragmented took about 30 s on this `discard` mount, and commits took 10 ms meanwhile. Removal is one `unlink` and is not paced.

## Sustained runs

I tuned with runs of a few seconds, which reached 24,500 uniform writes/s. Runs of 25 s and 120 s gave 11,000, with the Baseline about the same: the device then completes
24,000 to 50,000 requests/s at 1.6 to 3.6 ms each. It probably absorbs bursts in its host's cache. So the figures above compare variants, and overstate what this disk sustains.

Sequential writes once gave 146 MiB/s against the Baseline's 302, always right after the Baseline's random writes. That was the order, or the host: the same commit later gave 348 and 359 MiB/s,
before and after 30 s of random writes.

## More checkpoint I/O in flight

The device did 102,000 random writes/s for 30 s with 96 in flight, beside 80 MB/s of commits. The nodes kept only about 64 in flight, so I expected a larger window to help. Uniform writes/s, one run of 4 s each:

| random writes in flight per node | 2 commits in flight | 1 commit |
| --- | --- | --- |
| 64 (default) | 24,800 | |
| 128 | 24,000 | 24,800 |
| 256 | 21,600 | 21,800 |

It does not. At about 8 us per request and 2 GB/s, 74,000 image writes/s and 600 MB/s already use about 90% of the device. Only fewer requests would help, and a window large enough to merge
uniform writes on 200 GB volumes would be tens of gigabytes.

Workers now use a ring of their own thread with `IORING_SETUP_DEFER_TASKRUN`, so that 32 segments wake them once. That was not timed alone.
