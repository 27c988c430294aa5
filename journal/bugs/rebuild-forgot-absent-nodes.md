# A rebuild did not wait for nodes that the lost etcd had known

- **Found by:** A model that read the manual's limits, and reproduced it in the simulator.
- **Symptom:** A replica that had left the volume was promoted while the members were down. etcd was lost, that node was down, and `cluster rebuild` served the replaced history.
- **Cause:** The rebuild waited only for the last three members. It also counted the absent nodes, but took those from etcd, and an empty etcd knows none.
- **Fix:** It waits for every member in the head's lineage, and for all nodes if that lineage is truncated. Each node keeps the names of the cluster's nodes in its file
  `known-nodes`, and the rebuild counts those that do not answer as absent.
- **Rejected:** Refusing every volume for any one absent node. The operator would have to give that node up, with its last copies, to get any volume back.
  A watch of the node records on each node would deliver every space report to every node, so the nodes watch one key and then list only names.
- **Tests:** `rebuild_waits_for_a_promoted_replica_that_had_left_the_volume`, `rebuild_waits_for_absent_nodes_that_only_the_lost_etcd_had_registered`.
- **Cost:** After a loss of etcd, decommissioned nodes need `--lost-node`, as they already did after a restore.
- **Later:** A former member that answers from a new disk counts as a possible member too (`rebuild_counts_a_former_member_on_a_new_disk_as_a_possible_member`).
- **Not fixed:** A promoted replica that was rolled back answers like any stale one, so one absent node beside it stops nothing:
  `rebuild_waits_for_the_replacement_of_a_promoted_replica_that_was_rolled_back`. Only the rejected rule covers that.
