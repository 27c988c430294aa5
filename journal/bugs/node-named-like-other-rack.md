# A node with the name of another rack was never safe to stop

- **Found by:** A model that tested the operator's tools.
- **Symptom:** `node maintenance start --wait` did not return in a healthy cluster.
- **Cause:** The target [selects both](node-name-hid-rack.md) the node and that rack, and no target selected one of them.
- **Rejected:** Preferring the node. An operator who means the rack would get an approval for another machine.
- **Fix:** `node.NAME` and `rack.NAME` select one. `maintenance start` refuses a target that spans racks, and names those two.
- **Tests:** `node_with_the_name_of_another_rack_is_safe_to_stop`, `node_and_another_rack_of_its_name_have_separate_maintenance`.
- **Cost:** The prefix counts towards the length limit of a name.
