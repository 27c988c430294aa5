# A former owner confirmed a record that lacked a promotion and its writes

- **Found by:** A review by a model.
- **Symptom:** An operator promoted a replica without a witness quorum, a guest wrote to it, and a restore of etcd erased the promotion. The former owner then confirmed the restored record without that replica's node.
- **Cause:** A running owner's fence replaced the answers of all silent nodes, although it does not exclude a promotion.
- **Fix:** It replaces them only while fewer than `min_write_replicas` assigned nodes are silent, since fewer can acknowledge nothing.
- **Test:** `former_owner_waits_for_a_node_that_may_have_acknowledged_writes_after_an_unwitnessed_promotion`.
- **Cost:** After an etcd restart, a volume with `min_write_replicas` 1 changes its members only once its dead node is back or given up.
