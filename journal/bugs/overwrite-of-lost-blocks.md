# An overwrite gave up a snapshot's block that another replica held

**Found by** a model that tested the core, and one that read the limits.

**Symptom.** One corrupt block and two node crashes left a snapshot `incomplete` for good, although the third replica had held the block intact.

**Cause.** If no member could read a block, the copier saved it as lost, even after ejecting a silent holder. It relied on a later restoration, which needs a replica that
holds the snapshot and whose resync has not begun. A replica that had left before the snapshot, or was being resynced, lost its copy to the guest's write.

**Fix.** The write is retried until every assigned replica is a reader, blank or quarantined. The record's `blocking_snapshot` lets the status name the snapshot and the
nodes. A lost directory is not replaced while a replica with a history is being resynced.

A model that tested this fix found that 128 waiting writes blocked all later ones. They no longer count toward the writes that one pass examines
(`writes_that_wait_for_an_absent_replica_block_no_other_write`).

Keeping the checksum with a lost entry would keep the write available. It needs a new map format, and helps only if a member still has that checksum.

**Tests.** `overwrite_of_a_lost_block_waits_for_the_replica_with_its_last_copy`, `deletion_of_the_snapshot_ends_the_wait_for_an_absent_replica`. Scenarios that required the
immediate overwrite now require the wait, or remove the absent node first. The simulator's operator deletes the named snapshot if faults explain that no replica in sync can read a block of a waiting write, or its page;
without that, 9 of the first 2,000 seeds with snapshots end in this wait.

**Cost.** Such a write fails with EIO while a node stays down. A lost map page affects the writes to 4 MiB. `overwrite_of_a_lost_block_needs_no_absent_replica` shows the wait as an expected failure.
It stays: without the block's checksum, nothing could later prove the copy of a replica that left before the snapshot, so the write would give up a last copy without an operator.
