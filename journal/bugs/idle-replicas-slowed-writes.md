# Each write cost CPU time for every idle replica

- **Found by** a tester (a model).
- **Symptom.** With 6,000 empty volumes on three nodes, a write took 4,967 us of a node's CPU time instead of 342. With 20,000, a dry run of `cluster rebuild` had not ended after 5 min.
- **Cause.** The node published its status up to once a millisecond, and each publication visited every replica. Each measurement of the free space also made two system calls for each. The controller queried a node's replicas one at a time.
- **Fix.** Publications are at least 50 us apart for each replica, which changes nothing up to 20. A measurement includes the changed replicas, and 256 others in turn. A rebuild and the search for unrecorded replicas query eight replicas of a node at a time. The garbage collection still deletes them one at a time.
  A debug build on a loaded machine then took 1,037 us instead of 565, in one run.
- **Test.** `publication::tests::publications_visit_no_more_replicas_each_second_on_a_node_with_many` and `space::measurement_includes_each_changed_replica_and_few_of_the_idle_ones`.
- **Cost.** With 6,000 replicas, a node's metrics lag by up to 0.3 s instead of 20 ms.
