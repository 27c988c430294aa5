# A node that was named like its rack hid that rack

- **Found by:** A model that tested the operator's tools.
- **Symptom:** `node maintenance start NAME` and `node drain NAME` succeeded for that node alone, although the rack had other nodes.
- **Cause:** A target was resolved as a rack only if no node had its name.
- **Fix:** A target selects the node and the rack, which is safe for both readings. `node drain --node-only` selects the node. The node's removal leaves the rack's maintenance open.
- **Test:** `name_of_both_a_node_and_its_rack_covers_the_rack`.
- **Cost:** The maintenance of such a node alone needs a [qualified target](node-named-like-other-rack.md).
