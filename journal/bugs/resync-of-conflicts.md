# A resync chose between valid copies that disagree

**Found by** models that tested the core and the open leads.

**Symptom.** After an upgrade from 0.1.0 with lost writes, eight blocks were reported as lost. Two overlapping restarts later, every replica had the old copy, and
reads returned it. With 48 such blocks and one node down, a new owner also failed the reads of 1,008 intact blocks.

**Cause.** A resync's plan did not name the conflicts, so the target copied whichever source answered, and three equal copies ended the conflict. The record merged the
conflicts into 32 extents.

**Fix.** The record lists up to 2,048 runs exactly, in `exact_conflicts`, and the plan carries them. A target keeps its own copy, unless the bitmaps show a write that it missed.
A blank or damaged target marks the block unreadable, so it never counts as a third equal copy.

Ending a conflict only at an acknowledged write was rejected: an owner that crashes before it records that write would leave the new data unreadable.

**Tests.** `resync_keeps_the_copy_of_a_conflicting_block`, `replacement_of_disks_does_not_end_a_conflict`, `conflicts_in_the_record_include_no_intact_block`.

**Cost.** Up to 100 kB in the record. Further runs are merged as before. Their intact blocks are unreadable for a new owner until three members verify them, and a target keeps such a block only if the bitmaps prove it unchanged.
