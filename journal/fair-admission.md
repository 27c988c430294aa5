# Sharing a node's disk among its volumes

## Problem

The links shared their bytes fairly, but a node appended every write to one log as long as it had memory. So the whole backlog stood in a FIFO: a 4 KiB write waited 22 s behind 20 bulk guests on disks of 3 MiB/s,
and with 60 of them it [failed](bugs/overloaded-disks-failed-requests.md).

## Where the backlog waits

| option | judgement |
| --- | --- |
| The node stops reading when the log holds enough | Not built. The backlog moves into socket buffers, which are FIFOs of megabytes too, and a window that stays closed for 8 s ends the connection |
| Credits from the node for each session | Not built. It needs a new message, so it would not protect a cluster before its upgrade is finalized, and a burst would first wait a round trip |
| **The node reads on, and queues each volume apart** | Chosen. Each volume's window already bounds its queue to 2 MiB |

## The order

- **Small writes have a class and a limit of their own.** By virtual time alone, bulk writers advance in rounds with equal tags, and a small write would wait for the rest of the round. With one limit for both classes, many small writers would starve the others.
- **The virtual time advances with each admitted write.** Otherwise writers with one request at a time would always start at the same tag, ahead of a larger write.
- **A read passes its volume's queued writes unless it overlaps one.** Without that the queue would slow down the reads of every guest that also writes in bulk.
  While the store has no capacity it does not pass them: a snapshot's copies, whose reads feed writes, then ran ahead of a guest's write.
- **After 256 KiB of small requests a bulk write goes first.** A checkpoint that holds writers back admits one request at a time, and small writers would take each of those turns.
- **A closed connection's queued requests still run.** Its last `Advance` is evidence for the next takeover.

## The limit

Two batches of the log, or 2 MiB, keep a disk busy. A limit of rate times delay falls to its floor on a disk whose flush alone exceeds that delay, so it applies only beside another volume's small writes.

## The sign of progress

A fair share can still take longer than `io_timeout`, and a gateway with one volume on a node sees no other volume's progress. So the node repeats its last `Space` reply after a commit.
Every release accepts that reply, also before `Opened`, and ignores a repetition, so it needs no format. A repeated `Durable` would be invalid before `Opened`, and would let an old gateway readmit a stalled replica.
At first only writes counted as waiting, so a session still ended while its `Prepare` waited for 18 s, and 7 of 40 writes failed in the simulator.
Only a commit counts: a node with a hung disk still completes measurements of its free space.

## The simulator

The `queues` profile runs nodes with the queue. In the other seeded profiles requests wait in their links as before, so their stored seeds still reach what they were chosen for. Scripted scenarios use the default.
With a queue of 32 KiB in all profiles, two seeds failed that do not seem to depend on it: `stale-metadata` 240, in which a wiped member voids a takeover's final position, and `general` 412, which stays unavailable after a rebuild under `majority`.
Seeds from 1,000,000,000,000 on have that queue in every profile. Later changes have moved both seeds, so neither could become an expected failure. The first one's release no longer exists, and the second is [open](open-seeds.md).

## Result

A debug build on a loaded machine, with three throttled disks, one run of 70 s each. Each bulk guest keeps eight writes of 256 KiB outstanding.

| bulk guests; each disk's rate | failed requests; lost links; ejections | the quiet guest's p50; p99; maximum |
| --- | --- | --- |
| 60; 3 MiB/s | 0; 0; 0 | 0.64; 1.4; 3.0 s |
| 200; 10 MiB/s, which exceeds the queue's 256 MiB | 0; 0; 0 | 0.33; 0.81; 5.9 s |

On tmpfs with eight volumes, three alternating loaded runs of 3 s against 69e044ac gave 1.02 times the 4 KiB writes, 0.98 times the first fill, and 0.93 times the sequential writes (465 to 534 MiB/s against 438 to 571).
That build had other changes too.

The quiet write still waits while a checkpoint holds all writers back. Beyond 256 MiB the backlog stands in the links again, and a link whose own queue of 256 MiB overflows fails.
