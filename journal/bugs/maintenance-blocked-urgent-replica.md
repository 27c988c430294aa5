# A node in maintenance got no replica that writes needed

- **Found by** a model that tested the operator's tools, in the fix that makes a rack's maintenance cover replaced disks.
- **Symptom.** A disk was replaced during its rack's maintenance, and a node of another rack failed. Writes got EIO although two racks ran.
- **Cause.** Placement excluded nodes in maintenance for every kind of replica.
- **Fix.** Below `min_write_replicas`, a running node in maintenance is the last choice.
- **Test.** `planner_tests::node_in_maintenance_takes_only_a_replica_that_writes_need`.
- **Cost.** Stopping that node then stops the volume's writes again.
