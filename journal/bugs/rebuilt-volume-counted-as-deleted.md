# A gateway treated a volume that had just been rebuilt as deleted

- **Found by:** A sporadic failure of `guest_of_a_recreated_volume_survives_the_restore_of_its_predecessors_record`.
- **Symptom:** A running guest lost its attachment at the moment of the rebuild.
- **Cause, by reading:** The gateway found no record, and then no sign of a pending rebuild, because the rebuild ran between its two reads.
- **Fix:** `check_deletion` reads the record again, after the other checks.
- **Test:** `record_that_was_missing_before_a_rebuild_does_not_count_as_deleted`.
- **Cost:** One more read after a deletion.
