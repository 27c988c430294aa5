# A delayed move assigned a drained node

- **Found by:** The model that fixed the [same race for creations](drain-overlapped-creation.md), by reading.
- **Symptom:** `node drain --wait` exited with 0, and a delayed write of the planner then made that node the target of a move.
- **Cause:** The write depended only on the volume's record.
- **Fix:** It also requires that the record of each node that it adds is unchanged since a view in which that node was not draining.
- **Test:** `delayed_move_places_no_replica_on_a_drained_node`.
- **Cost:** One more comparison in etcd for each added node.
