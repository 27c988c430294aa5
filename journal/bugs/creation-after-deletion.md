# A creation failed for a minute after a deletion

**Found by** a model that tested backups.

**Symptom.** With 256 snapshots, `snapshot create` after `snapshot delete` timed out five times on a healthy volume, with advice about space.

**Cause.** The new snapshot needs the deleted one's slot, and the merge of its map took 79 s. A creation after the last snapshot's deletion waits for the sweep in the same way.

**Fix.** While a creation waits, the owner publishes the progress of that work in `reclaim_progress`, and each change restarts the command's 15 s. Failed steps are no progress.
The first version also counted the restart of a sweep, so a creation without space never timed out; `creation_without_space_reports_no_progress` covers that.

**Tests.** `creation_waits_for_the_slot_of_a_deleted_snapshot`.

**Cost.** One write to etcd for each 32 steps, only while a creation waits.

**The wait stays**, as the expected failure `creation_at_the_maximum_count_does_not_wait_for_the_merge_of_a_deleted_snapshot`. An area with 16 spare slots passed that scenario, and was undone:
it moves the documented offsets of the maps and the pool, and helps no existing volume. Keeping at most 255 snapshots leaves a spare slot too.
