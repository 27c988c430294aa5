# A resync destroyed the only intact snapshot directory

**Found by** a model that checked recorded histories against the promises.

**Symptom.** The current replica had lost the directory and its copy, and a replica that was behind held the snapshot. A guest's write needed that replica,
its resync started, and the snapshot became `damaged` although no operator had deleted it.

**Cause.** The directory check gave way whenever writes needed the replica. It also permitted the resync if the directory had not changed, since the
target keeps that block. A guest's write during that resync then replaced the directory by damaged entries, on the target too.

**Fix.** The check has no exception. It repairs an unchanged directory in place on a source, and otherwise waits for the deletion of the snapshot that the status
names. The owner reads a lost directory again when a check ends, and restarts the checks when it replaces one.

**Tests.** `resync_that_writes_need_waits_for_the_deletion_of_snapshots_without_a_directory` replaces the scenario that required the loss, and
`write_during_the_resync_does_not_replace_a_directory_that_the_target_had` is new. The simulator's operator deletes the named snapshot only if faults explain the loss of both blocks.

**Cost.** Writes that need this replica wait for another replica or for an operator.
