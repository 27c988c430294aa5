# A rebuild trusted a restored removal

- **Found by:** A model that tested recovery.
- **Symptom:** `cluster rebuild --restored` served a stale replica without `--lost-node`.
- **Cause:** The backup listed two nodes as removed. They had since rejoined with new disks, but the rebuild compared only names.
- **Fix:** A removal applies to one disk id. A node that a lineage last names with another disk is absent, not lost.
- **Test:** `rebuild_waits_for_members_that_rejoined_after_a_restored_removal`, `removal_gives_up_only_the_removed_disk`.
- **Cost:** None.
