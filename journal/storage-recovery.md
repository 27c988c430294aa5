# Detecting old files, and testing recovery

## Problem

An old copy of one file gives a blend of two states that is neither. An old log is the hard case: it looks like a torn tail.

## Choices

- A watermark file is raised before a checkpoint changes any image, and the replay must pass its cursor. Raising it at each commit would detect every old log, but doubles
  the commit's writes. Between checkpoints an old log is a consistent rollback, which the protocol's witness rule already covers.
- Stamps are written after the blocks. Written before, a copy from a running node has the new stamp and old data.
- After a fault in one image, the log may be full, so the damage mark cannot always be committed before the first checkpoint. That checkpoint therefore leaves the bad stamp in place, and a second one
  replaces it. At first the second one waited for the log to fill, and the simulator showed that a crash in that window marked a resynced replica as damaged again. It now follows at once.
- After a fault in the log, the position jumps ahead by twice the log's size, so stale batches can never look like evidence again.
- An intact frame that does not decode is refused, not treated as damage. Otherwise a downgrade would reformat every node. For the same reason unknown images are renamed after a fault, not removed.

## Can the tests fail?

They all passed on their first run, so 16 bugs were planted, one at a time.

| planted bug | failing tests |
| --- | --- |
| commit without `RWF_DSYNC` | 11 |
| no sync of image and table | 11 |
| no directory sync | 9 |
| no checkpoint sync | 9 |
| watermark raised after the blocks | 8 |
| checkpoint header written before the syncs complete | 7 |
| stamp not moved on resize | 7 |
| apply before the commit | 7 |
| files removed before the deletion is durable | 6 |
| stale file not truncated | 4 |
| recovery does not sync | 4 |
| log overwrites its tail | 3 |
| no check of the hash chain | 3 |
| apply under a running read | 2 |
| stamp written before the blocks | 1 |
| bad stamp replaced before the mark is durable | **0** |

The last one needs one commit to lag a whole checkpoint, which random schedules never did. `old_image_stays_detectable_until_its_damage_mark_is_durable` now forces that, and catches it.

## File systems

The backend tests run on the build's file system (ext4 here) and on tmpfs, and passed once on xfs. On FUSE (bindfs, without `fallocate`) three of four passed. The fourth trims 100 GiB,
which the fallback has to read, and was stopped after 40 s.

## A torn batch that became valid

One simulator seed in a million (13340598) recovered at a later position than the recovery before it. A batch was torn in its data pages and rejected. The owner resent the same
writes, a second power loss kept the new data pages but not the new header, and the old header verified. The nonce protects only the batches after a rewritten header.
No write was lost, but recovery reversed its own decision. It now zeroes the header of a torn batch, as it does that of a rejected checkpoint.

## A log with holes

Seed 14668521 deleted the log, cut the power while recovery wrote a new one, and later filled the disk. The new log had its length but not all of its pages, so the next recovery kept it, and a
commit failed with ENOSPC. A preallocated file is now one page too long until its content is durable. Syncing before the last chunk would still let that chunk be torn.

## A stamp that was only in the cache

Seeds 2117 (`--snapshots`) and 408179 (`disk-faults`) failed with `LostDurableState`. A disk had reverted a table's header. A checkpoint was killed inside the write of its
pending stamp, so the next recovery read a valid header from the page cache and found the replica intact. A power loss brought the old header back, and the second recovery found it damaged.
No data was wrong, but the verdict depended on the cache. Recovery now syncs each file whose stamp is newer than the checkpoint. The other option, to let the oracle
remember a damaged header until the next power loss, would have widened an exemption. The first guess, a lost write that the cache hides, was wrong: the simulated disk has no such fault.

Seed 500565 (`space`) was the oracle's error. The log was removed, and another program took the reserve and then all free space, so no recovery could create a log.
A refusal to start is now accepted if the missing part of the log and the watermark exceeds the free space plus the reserve.

## The time of a restart

After a SIGKILL under the demo's load, recovery replayed 112 and 177 MB in 0.54 and 0.90 s. In another run the resyncs began 30 to 170 ms after the node listened. So the replay is most of a start.

Several nodes each replayed 102 MB on one disk, beside `latency_floor` at 1,000 writes/s, whose p99 alone was 2.9 to 6.1 ms. Each cell has four alternating runs on an 8-core virtual machine.
The last three rows are from other series, in which the second row's p99 beside ten nodes was 9.4 to 14 ms.

| | 2 nodes: seconds | 10 nodes: seconds | the probe's p99 beside 10, ms |
| --- | --- | --- | --- |
| reads of 128 KiB, with a pause after a slow one | 0.41 to 0.43 | 0.93 to 1.09 | 7.5 to 9.0 |
| **the same in a thread that reads ahead** | 0.26 to 0.31 | 0.75 to 0.97 | 3.8 to 8.1 |
| that with 64 KiB | 0.39 to 0.46 | 1.02 to 1.27 | 4.2 to 8.8 |
| 128 KiB without pauses | 0.28 to 0.37 | 0.63 to 0.91 | 7.5 to 15 |
| 32 KiB without pauses | 0.66 to 0.96 | 1.37 to 1.54 | 5.1 to 6.0 |
| 512 KiB with shorter pauses | | 0.69 to 0.93 | 13 to 18 |

I expected the pauses to be most of the time. But without them ten nodes reach the device's limit at 1.1 to 1.6 GB/s, and the probe's median doubles.
Only a shorter log to replay would make a rack's start much faster.
