# A node with the name of another rack is never safe to stop

- **Found by:** A model that tested the operator's tools.
- **Symptom:** `node maintenance start --wait` does not return in a healthy cluster.
- **Cause:** The target selects both the node and that rack.
- **Open:** Give nodes and racks distinct names.
- **Test:** `node_with_the_name_of_another_rack_is_safe_to_stop`, an expected failure.
