# Old data was served while the only node that knew of a restore was down

- **Found by:** A model that read the manual's limits, and the simulator (seed 83005231, `space`).
- **Symptom:** A volume continued on a replacement. etcd was restored without a report, and that node was down. The recorded members confirmed the old record and served old data.
- **Cause:** The confirmation asked only the nodes that the old record names. It gave the other nodes' witness counters 6 s, or no time at all.
- **Fix:** Each node advances its counter after a gap, which it can do only if etcd is as recent as its file. The cluster record shows whether all nodes have.
  Until then a new owner confirms no record, unless no member has restarted and no lineage or copy target names an unassigned node.
- **Rejected:** Waiting only for the copy targets, because a source can be rolled back together with etcd. `node remove` as the only way to end the wait, because the
  operator would have to give up last copies to get unrelated volumes back. So `cluster rebuild --not-restored` ends it too.
- **Tests:** `write_on_an_absent_replacement_survives_a_restore_of_etcd_and_of_the_other_member`, `running_members_wait_for_an_absent_copy_target_after_a_gap`,
  `writes_on_absent_nodes_that_no_lineage_names_block_the_rebuild`, and the tests in `metadata_restore` whose names contain `ends_the_wait`.
- **Cost:** After a power loss of the whole cluster, one dead node stops every volume until one command is run. Before, it stopped only its own. Each gap costs one write for each node.
- **Not fixed:** A node's check passes if it has lost its file, or if it stopped before advancing its counter after the backup. A node that joined after the backup is not awaited.
  The restore stays hidden only if one of these holds for every node. For an absent node that nothing names no fix exists, since the others equal a complete
  cluster after a power loss: `write_on_an_absent_node_that_joined_after_the_backup_survives_a_restore`.
  Nor can the wait be limited to the dead node's own volumes: in `write_on_an_absent_replacement_survives_a_restore_of_etcd_and_of_the_other_member`, nothing that runs links the volume to that node.
