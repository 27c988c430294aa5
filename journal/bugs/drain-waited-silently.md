# A drain waited without a reason

- **Found by** a model that tested operations.
- **Symptom.** `node drain --wait` never ended while another replica's node was down.
- **Cause.** The check for a blocked drain counted an offline replica as staying.
- **Fix.** It counts only replicas that are online, and names the others if no node can replace them.
- **Test.** `planner::tests::drain_names_the_stopped_node_that_it_waits_for`.
- **Cost.** None.
