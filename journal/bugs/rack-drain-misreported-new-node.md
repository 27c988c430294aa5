# A rack's drain called a new node's drain cancelled

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A node joined a rack during `node drain RACK --wait`, which failed with "the drain of node-4-0 was cancelled".
- **Cause:** A drain is a flag of each node, and the CLI knew one reason for its absence. It did not check the flags of its last poll.
- **Fix:** Every poll checks them, and the error names both reasons. The flag stays per node, so that a replacement in a drained rack takes replicas.
- **Test:** `wait_for_the_drain_of_a_rack_names_a_node_that_joins_it`.
- **Cost:** None.
