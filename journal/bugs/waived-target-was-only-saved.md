# A waived resync target was overwritten although it had the only copy of a write

**Found by:** a review by a model.

**Symptom:** The members were rolled back, and an operator proceeded without a resync's target. It returned with an acknowledged write, which was saved to a file. Its replica was resynced or deleted without an operator's choice.

**Cause:** Classification sees a target's position, which omits its streamed writes.

**Fix:** If the node reports that it has saved writes, and the record has no origin of that resync, the owner quarantines the replica. The controller does the same instead of deleting an unassigned one.

**Test:** `removed_target_with_a_later_write_is_quarantined_and_its_saved_writes_are_reported`, `resync_target_with_later_writes_is_quarantined_and_they_are_saved_and_reported`, `writes_of_a_replaced_survivor_are_saved_before_its_deletion`.

**Cost:** A target that had only an unacknowledged write in flight is quarantined too, like a member, and needs `volume resolve`.
