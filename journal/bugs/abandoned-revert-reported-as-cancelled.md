# A revert that had changed blocks was reported as cancelled

- **Found by:** The simulator (seed 511004984 of `reverts` with snapshots and clones, at 6bbc9bbe).
- **Symptom:** The outcome said that the volume had its former content, although the revert had rewritten it.
- **Cause:** The owner crashed before the record showed the revert's start, and every copy of the directory was lost, with the intent. A read-only owner listed the damage, and an operator requested
  the snapshot's deletion. The next owner executed that before it published a stage, and a revert that is only requested and has no intent counts as cancelled.
- **Fix:** That deletion waits until the record has a later stage than `Requested`. The outcome is then `Abandoned`.
- **Test:** `revert_is_not_reported_as_cancelled_if_its_damaged_snapshot_is_deleted_at_once`, and the planted bug `deletion-precedes-published-damage-of-revert`.
