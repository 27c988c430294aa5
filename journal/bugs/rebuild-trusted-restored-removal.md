# A rebuild trusted a restored removal

- **Found by:** A model that tested recovery.
- **Symptom:** `cluster rebuild --restored` served a stale replica without `--lost-node`.
- **Cause:** The backup listed two nodes as removed. They had since rejoined with new disks, but the rebuild compared only names.
- **Fix:** A removed node is absent, and only `--lost-node` gives it up. A first fix compared disk ids with the lineages; a tester broke it with a replica that had missed the node's return.
- **Test:** `rebuild_waits_for_members_that_rejoined_after_a_restored_removal`, `rebuild_waits_for_a_removed_node_whose_return_no_replica_has_seen`.
- **Cost:** After a restore, the operator names removed nodes again.
