# The replica with the only intact copy of damaged snapshots was deleted

- **Found by** a model that tested the operator's tools.
- **Symptom.** A drain or an automatic replacement deleted it, and the preview of `node remove` reported no risk. The volume was `healthy` and needed no attention.
- **Cause.** `requires_all_replicas` knew lost blocks and incomplete snapshots, but not damaged ones.
- **Fix.** It covers both kinds. Such a volume needs attention, and its status and a blocked drain name the snapshots and their deletion.
- **Test.** `planner::tests::replica_that_may_hold_a_damaged_snapshot_is_kept_until_the_snapshot_is_deleted`, `guidance::tests::incomplete_snapshot_is_named_with_its_remedy`.
- **Cost.** The volume keeps its surplus replicas, and blocks drains, until the damaged snapshots are deleted. The simulator's operator deletes them only once every replica is in sync, and the surplus must then be removed.
