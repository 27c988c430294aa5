# The real disk backend against the simulated one

## Problem

A growing image lost acknowledged blocks without any fault. After a write into a hole the backend called `fstat` and `ftruncate`, to release ext4's preallocation, while a checkpoint
extended the file. The simulated disk has neither call, so no seed could find it. `growth_beside_writes_into_holes_loses_no_block` gave different images on its first run with a8a0650's engine.

| option | result |
| --- | --- |
| `fallocate` every hole, and drop `ftruncate` | Not built. It changes the layout of sequential writes, and finding a segment's holes needs `SEEK_HOLE`, which scans extents |
| Close and reopen the file | `ext4_release_file` drops the preallocation only for the last writer, and the handle is shared |
| One lock for each file, around every call that may change its length | Kept. Writes inside the file do not take it |

## Audit

I read each system call of `backend/` beside `simulated/`. The review is model-labelled. These assumptions were checked at their sources:

- ext4 truncates preallocation also for an unchanged length (`ext4_setattr`), and a short `fallocate` reserves nothing further (`ext4_alloc_file_blocks`).
- A file system need not report holes, and `SEEK_DATA` fails past the end (`lseek(2)`). A waiting `sync_file_range` returns write-back errors (`sync_file_range(2)`).

That `fdatasync` makes a punched hole durable was not checked.

| difference | found by | now |
| --- | --- | --- |
| `ftruncate` undoes a concurrent `SetLength`, or a write that extends a table | a bug report; reading | the lock |
| An `open` beside `Remove` caches the removed file, and a later creation writes to it | reading; the test failed at once | a lock on names. The engine does not issue that pair today |
| The reserve file's growth was not synced, while the model's is durable | reading | `fdatasync` after growth |
| Without `fallocate`, zeroing extended a table, ignored `keep_allocated`, and failed on an unreadable sector | reading | fixed |
| `pread` was not repeated after `EINTR` | reading | fixed |
| `Orphan` of a missing file fails, and an orphan keeps its space | the random test; reading | modelled |
| A kill can end a write after any page; segments complete in any order | reading | modelled |
| Truncation frees preallocation past the end; a file system may report no holes | reading | modelled |
| A punch, a sync or a removal can fail with ENOSPC; a file has a largest size | reading | not modelled. The first is retried like a write, the next two fail the disk, and the node checks the last beforehand |

**Wrong guess.** Five versions of the concurrent test passed on the faulty code, and I blamed the inode lock's ordering each time. The build directory was a tmpfs, where the faulty path is skipped.
The backend tests now run on the file system of temporary files too.

The new order of segments changed one test's random stream, and so showed that an idle reserve file kept up to an eighth more than its minimum. It now shrinks exactly.

## The reserve file of 1.8 GiB

Three volumes of 48 MiB cannot need that. I did not have the original run, and reproduced two causes in the engine's tests.

- Recovery charged a replayed log with the file's whole length, and the next resize added half of the minimum and a quarter as spare. So each kill under load multiplied the length by 1.25. The charge is now bounded by the replayed blocks.
- Each `NO_HOLE` zero write was charged in full, up to 1 GiB, also for one range. One checkpoint now charges a replica at most its size.

Neither excess was returned while any write was unapplied. The file now shrinks when its excess is three times the smaller of the overlay and the log.

## The pending stamp

Its planted bug survived because the digest tree turns a half-applied checkpoint into corrupt blocks, never into wrong ones. The stamp still decides whether such a replica is marked as damaged, and costs
no write of its own, so it stays, with a test. It covers only checkpoints that merge checksums or grow the image.

## Ejection in the full-disk tests

With ejection on, two tests failed on a machine of 32 cores with a load of 44 to 140. In one, a bulk write through a 4 MiB log made a node lag by 70 to 100 ms, long before the disk
was full, and the test asserted `healthy` at one instant. It now waits for the rejoin on the nearly full nodes. The other could not place its last volume, probably because a slow node was being replaced. It now creates that volume first.
