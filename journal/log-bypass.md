# Large writes past the log

## Problem

Every byte is written twice, to the log and to the image, which limits sequential throughput
([storage-write-path.md](storage-write-path.md)). A bypass may stay only if a torn write keeps every invariant.

**For clients' overwrites it does not. The [bypass into holes](#second-attempt-only-into-holes) was later replaced by [unlogged installs](unlogged-installs.md).** Commit 201f773 implements it on top of 582aa3a, and 4482d38 reverts it.

## Design

A write of 128 KiB or more (4 KiB in the simulator) logs an intent: its extent, checksums and position. Once the intent is durable and earlier reads have
completed, the blocks go to the image with `RWF_DSYNC`, merged with adjacent ones up to 1 MiB. The durable index passes the intent only after that, so a write
takes two flushes in sequence. The blocks also stay in the overlay, which serves reads. The next checkpoint writes only their checksums.

A write is logged as before if it has a zero block or overlaps an overlay, or if its replica has no files yet, is being resized or is damaged. So the first writes
to a new volume, and rewrites within two checkpoints, do not bypass the log. Recovery reads a retained write's data from the image, so that data is logged
before another write overwrites it.

Recovery checks each intent that no later batch declares complete, and logs its decision:

| the blocks in the image | result |
| --- | --- |
| all have their new checksums | the write is kept |
| all have their old checksums, as do those of every later intent | the log is cut before the write |
| anything else | the replica is marked damaged, and those checksums are computed from the image |

On a local cluster on tmpfs, fio wrote a 512 MiB volume twice, in 1 MiB writes at depth 8. One node's log took 188.6 MB in the first pass, which began without files, and 5.9 MB in the
second. Both passes verified, the second one also after SIGKILL of the three idle nodes, and the three images were equal after a clean stop.

## What the simulator showed

`sim run --seed-count 10000 --max-failures 10000` at 201f773. The variable `BYPASS_CONTROLS` removes one cause at a time. Every failure is `LostDurableState` (P1).
A run ends at its first failure.

| `BYPASS_CONTROLS` | meaning | failed seeds | examples |
| --- | --- | --- | --- |
| `off` | no bypass | 0 | |
| unset | the bypass | 39 | 554, 577, 712 |
| `serial` | one in-place write at a time | 11 | 577, 1460, 1799 |
| `atomic` | the disk never tears an in-place write | 26 | 1225, 1259, 1342 |
| `serial,atomic` | both | 5 | 4200, 5537, 7618, 8465, 9453 |
| `lenient` | the checks count a damaged replica as a lost disk | 4 | 4200, 5537, 8465, 9453 |

### Inherent in overwriting the only copy

1. **A torn write has neither its old nor its new content** (seed 577). The node cannot recover any prefix of its log, and the acknowledged data under the write is gone.
2. **Concurrent writes complete out of order** (seed 1225 with `atomic`). If a later one is in the image and an earlier one is not, no prefix exists either.
   I had expected tearing to be the only cause, but this one fails more seeds. Serial writes avoid it, at one flush per write.
3. **One power loss can damage every member**, because they all write the same blocks at the same time. See below.
4. **Bit rot reaches recovery.** The image holds the only copy of a retained write, so a corrupt block there corrupts that write (4200, 5537, 9453). Under an
   incomplete intent it looks like a torn write (7618).

The seeds rarely crash all members within one write, so with `lenient` a peer repairs nearly every torn replica. The scenario
`power_loss_on_all_members_during_a_large_write_keeps_the_volume_available` cuts the power while all three members overwrite 128 KiB. With `lenient`, over 6,000 seeds:

| damaged replicas | seeds | result |
| --- | --- | --- |
| 0 | 4,867 | converges |
| 1 | 1,057 | converges |
| 2 | 75 | converges from the one intact replica |
| 3 | 1 (seed 464) | the volume does not serve a read, even of an unrelated block |

These shares come from the simulated disk, which tears about one in eight pending writes. They say nothing about real devices.
No run showed a wrong read: the damage mark turns the loss into unavailability.

### Storage tests

9 of the 31 tests in `crates/storage/tests/storage` fail, and none with `off`. Four are crash tests, which pass with `serial,atomic`. The other five, and two further failures, follow.
I read their causes from the failure messages and the code, and did not confirm them with fixes.

| failure | cause | kind |
| --- | --- | --- |
| `bit_flip_in_a_node_file_never_gives_a_blended_replica` | Probably a damaged last batch, which looks like a torn tail although its blocks are already in the image. The watermark no longer bounds image changes | inherent, without a further flush per write |
| two tests in `capacity.rs`, and the scenario `f12_full_disks_stop_writes_and_lose_nothing` | ENOSPC in an in-place write fails the disk. It should allocate first, or fall back to the log | this implementation |
| `old_or_missing_file_never_gives_a_blended_replica` | A recovery that abandons the log does not store its decision, so a discarded entry returns after the next crash | this implementation |
| seed 8465 | After a fallback to a checkpoint from before the files existed, the next checkpoint truncates the image, which holds the only copy | this implementation |
| `damage_inside_the_log_is_not_taken_for_a_torn_tail` | The test flips a bit where it expects a block, and the log now has padding there | the test |

## What a safe bypass would need

Only the second was built, later.

- **Write elsewhere, then commit.** Put the blocks in free space, and let the log entry switch a block map to them. That keeps the old copy and the order of the log, and writes
  each byte once. The image is then no longer a raw file, and needs an allocator and garbage collection.
- **Bypass only into holes.** The old content is zeros, so recovery can undo a torn write by punching the hole again. That helps only the first write to each block.
- **Weaken P5 for unacknowledged writes.** A client may see old or new data in each sector of such a write. Recovery could report those extents as undefined, and the next owner
  could copy one member's version to the others before it serves them. That changes the takeover protocol, and corruption in those extents would go undetected.

Atomic device writes alone are not enough, as the `atomic` row shows. Every option must also keep the data of retained writes, and detect a log that is older than the image.

## What it would gain

One volume of 2 GiB, 1 MiB writes at depth 8, three alternated runs on an idle machine: 382, 346 and 301 MiB/s with the bypass, and 293, 303 and 305 MiB/s at 582aa3a. Its two flushes in sequence
probably take most of what the halved bytes give.

## Second attempt: only into holes

Imports and the rebuild of a blank replica write only holes, whose old content recovery can restore. Each cause above has its own answer.

| cause | answer |
| --- | --- |
| torn write; one power loss on every member | Recovery zeroes any data in regions that the checkpoint's digest tree and the log say are zero. There is no intent record: one flag in the checkpoint says which replicas to search |
| completion out of order | A record enters the log only after its blocks are durable, and later entries wait behind it |
| retained writes | Recovery reads them from the image. Their data is logged before a later write may overwrite it. Bit rot in one, within its milliseconds of retention and before a crash, still marks the replica as damaged |
| ENOSPC; a checkpoint or an overlapping write that cannot wait | The record is logged with its blocks after all |
| an old log | The flag is in the checkpoint, so the newer blocks are zeroed |
| an old image with the current stamp | Recovery checks that each logged direct write is allocated |

I considered writing the blocks and the record concurrently, which saves a flush in sequence. Recovery would then have to verify and cut the log's tail, and ENOSPC would leave a logged record without data.

`storage_bench`, 256 KiB sequential writes, alternating with release 0.1.0, in MiB/s per node. Runs of 3 to 5 s.

| case | 0.1.0 | direct | bytes written per byte |
| --- | --- | --- | --- |
| rebuild: 4 replicas, 8 MiB in flight, own disk | 833, 831, 764 | 895, 977, 900 | 2.02 to 1.08 |
| import: 2 MiB in flight, own disk | 788, 744, 716; later 616, 602, 721 | 661, 732, 629; later 595, 596, 735 | 2.02 to 1.03 |
| import, three nodes on one disk | 427, 465, 399 | 478, 471, 407 | 2.02 to 1.04 |

**I expected twice the rate, and got between -16% and +18%.** These virtual disks take first writes at only 1.0 to 1.1 GB/s (`dd` on the machine of the first two rows), and the log, which is overwritten in place, is
much cheaper for them. So the rebuild is at about 90% of the device, and the halved bytes help only where the device's bandwidth or endurance is the limit. The import is bound by its 2 MiB window and two flushes in sequence.

| further change | import, against 595, 596, 735 | kept |
| --- | --- | --- |
| No release of ext4's reservations after a sequential write | 666, 683, 718 | No: strided writes would hold several times their size, which once gave ENOSPC |
| That, with writes of 512 KiB instead of 1 MiB | 500, 658, 668 | No |

## Clients' direct writes are deleted

Commit a8a0650 is the last release with them. They gained between -16% and +18% (above), held every volume's log entries behind one image write, and put client data beside a checkpoint's
`SetLength`, which [truncated growing images](disk-conformance.md). Only installs bypass the log now. Clients' large writes are staged in the arena like small ones. I made no new measurement.

A released log must still recover, with retained writes whose only copy is in the image.

| option | result |
| --- | --- |
| Start a checkpoint at recovery, which stores their data | Rejected by reading. After a second crash, that checkpoint also applies a later overwrite, and a third crash finds the data gone |
| Log all their data at recovery | Rejected by reading. It is up to 2.6 MiB for each replica, which can exceed the log |
| Log one when a later entry overlaps it, as before | Kept: about ten lines, and only recovery fills the list |

The released code wrote `fixtures/directories-2.bin`: 14 crashed directories with direct, torn and overwritten writes.

**Left.** Entries still wait behind a direct install, so the rebuild of a blank replica can delay other volumes' commits on that node.
