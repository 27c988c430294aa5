# An unfinished creation waited, and status named no machine

- **Found by:** The simulator, in seed 970000517 of `power-cut`.
- **Symptom:** A volume without a generation had enough running nodes, but two of them in one rack. It stayed unavailable, and neither status nor `cluster recover` named the dead node.
- **Cause:** The owner counts racks toward `min_write_replicas`, and the prediction counted nodes.
- **Fix:** Both count racks.
- **Test:** `unfinished_creation_names_an_absent_node_if_the_others_share_a_rack`.
- **Cost:** None.
