# Status did not name a hung node that volumes waited for

- **Found by:** A model that tested the [wait for all nodes after a gap](restore-hidden-by-absent-node.md).
- **Symptom:** After a restart of etcd, status said "Start every node", although all were running. One had a hung disk.
- **Cause:** A hung write of the witness file stops that node's next check, and status listed only unregistered nodes.
- **Fix:** It also lists nodes with a failed or hung disk. The wait remains, as for a node that is down.
- **Test:** `wait_after_a_gap_names_an_unassigned_node_with_a_hung_disk`.
- **Cost:** None.
