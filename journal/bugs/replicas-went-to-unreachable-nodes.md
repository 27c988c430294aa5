# Replicas went to nodes that could not be reached

- **Found by:** A tester (a model).
- **Symptom:** A rack without a storage network got five replacements of one volume, and repair then stopped for good. Nodes behind a firewall got every new volume. After two racks' outage, the first node to return got a replica of each volume.
- **Cause:** Placement took a registration as proof that a node works, and the limit of eight assignments had no way out.
- **Fix:** See [the decision](../node-evidence.md).
- **Test:** `planner::tests::unreachable_nodes`, `new_volume_avoids_registered_nodes_that_do_not_answer`.
- **Cost:** Each controller pings each node every 10 s. An urgent replacement waits 15 s if only unreachable nodes can take it.
