# A rebuild duplicated a new volume, or revived a deleted one

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Another controller created a volume during a rebuild. It got a second record, whose owner fenced the guest. If it had been deleted again, it returned.
- **Cause:** The survey read records and tombstones before the replicas, so a later volume looked like an orphan.
- **Fix:** If there are orphans, the rebuild replaces the allocation token, and then reads the records and the tombstones. Its writes require that token, so they fail after any later creation.
- **Test:** `rebuild_revives_no_volume_that_another_controller_creates_and_deletes_meanwhile`. No test delays a write of the rebuild past another's token.
- **Cost:** One more listing, and a concurrent creation repeats its placement.
