# A rebuild reverted confirmed renames

- **Found by:** A tester (a model).
- **Symptom:** Two volumes that had been renamed while a node was down got their former names, so `vm` served another volume.
- **Cause:** The rebuild took the name from the replica with the highest fence. Its own fences had made them all equal, and the tie went to the node that had missed the renames.
- **Fix:** `find_newest_label` selects every label. Up to the epoch of a fence without an owner, only the version of the settings counts, so a fence that reached just the stale replica does no harm either.
- **Test:** `orphan_gets_its_newest_name_whichever_replicas_a_rebuild_has_fenced`.
- **Cost:** None.
