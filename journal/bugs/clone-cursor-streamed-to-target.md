# A resync's stream could deliver a clone's cursor before its blocks

- **Found by:** A review by a model.
- **Symptom:** A partly resynced replica of a clone from before format 7 was promoted, and served zeros for the parent's data.
- **Cause:** The target pulled the header last, but its stream also carried a repair of the header, and a cursor that a read-only owner had inherited.
- **Fix:** The target stores such a write, makes the header unreadable with the next record, and installs its former header again. It pulls the header last, like any that differs. A node that starts with such a write at the end of a stream repeats the invalidation. The owner no longer delays a resync for a write of the header.
  The first version let a lagging source supply an older header, which a scrub then marked as a conflict. The simulator found that, and the pull now waits for the streamed write (`resync_target_pulls_no_header_from_before_the_one_in_its_stream`).
  A target cannot refuse or alter the write: a read-only owner has no later start for its stream, and a takeover may replay a target's writes.
- **Test:** `repair_of_the_header_gives_a_resync_target_no_cursor_past_its_blocks`, `inherited_cursor_of_a_read_only_owner_does_not_pass_the_blocks_of_a_resync_target`, `target_that_crashes_before_it_invalidates_a_streamed_header_serves_no_zeros`.
- **Cost:** Every resync of a clone waits for one sync before its end. A target that restarts right after such a write has a lost header until its resync ends. If it is promoted meanwhile, and the clone is from before format 7, reads of its zero blocks fail.
