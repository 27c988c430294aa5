# A rebuild verified 15 TiB of holes

- **Found by:** A model that ran recorded faults.
- **Symptom:** After a rebuild, a small volume with a snapshot and a surplus replica finished no scrub and no drain.
- **Cause:** The rebuild makes such a volume's whole address range suspect, and the check read the holes of its snapshot area.
- **Fix:** The check skips a hole that all members report, as a scrub does. A first version also skipped it for a member that had joined since the inspection, which kept a surplus replica (seed 1003944, `restores`).
- **Test:** `check_of_a_surplus_replica_skips_the_holes_of_a_snapshot_area`, `hole_that_two_members_reported_is_checked_again_with_the_third`.
- **Cost:** None.
