# Whether a write may be repeated

A write is repeated after a change of owner, a timeout, a pause, a reload and a crash. Four places decided whether that was safe: two flags of the vhost-user device, its order of overlapping writes, and the core's guard.
Each had a gap. One [replayed old writes](bugs/paused-destination-replayed-writes.md), and another [failed new ones](bugs/pause-failed-unanswered-writes.md).

Now a frontend only reports a `FirstAttempt`, and `core/src/attachment/repetition.rs` decides. The device still orders its own overlapping requests, which permits or forbids nothing.

## The hard case

After a crash of the destination's gateway, two runs give it the same messages, the same ring and the same lineage:

1. The guest runs there, and waits for a write that it brought along. The source wrote last.
2. The migration was abandoned. The guest has continued at the source, and has overwritten that block.

| option | problem |
| --- | --- |
| Fail the write | EIO in run 1, after an ordinary crash |
| Wait until the migration ends | In run 2 the source's attachment can end first, by an evacuation or after a shutdown. The old write then runs |
| Wait for the guest's next request | In run 1 a guest with a full queue, or with one synchronous writer, hangs |
| Store the volume's position in the ring at the source's stop | A dead source stores none, and version 0.2.0 refuses any other value in the ring's record |
| A file in `state_dir` for each front end that has run | It needs space on a full disk, and a cleanup |
| **A lock on the guest's memory file, besides the next request** | See below |

QEMU passes the open file of its memory, so a lock of that open file description belongs to QEMU too. It outlasts the gateway, ends with QEMU, and is not migrated.
The gateway takes it when it sees the guest run. A missing lock only makes a write wait.

A tester (a model) found two guests that had run and still waited. One had moved its ring to another NUMA node's file, so now each file is locked (`evidence_of_a_running_guest_outlasts_a_move_of_its_ring_to_another_file`).
The other had run under version 0.2.0, whose gateway was then stopped for the upgrade. So before format 7, an own write after the last foreign one counts as evidence. Afterwards it does not, since a clone's copy can make that write.

What remains is a guest that first ran at the destination while that gateway was down, or after its restart. Nothing distinguishes it from run 2 until it sends a request or is paused and resumed. So it waits, and the log says what ends the wait.

## Who writes in a migration

The lineage does not show whether a gateway wrote for a client or for itself, as for a clone's copy. Adding that needs a format, and a new generation at the first write of a client.
Keeping [the idle gateway](bugs/idle-gateway-failed-migrating-guest.md) from writing needs neither.

## The test

The simulator's guests speak no virtio. So `crates/vhost/src/tests/migrations` runs the real device, request table and search of the lineage under a paused clock, with QEMU's messages from a seed.
