# `--lost-node` still reverted a volume under its guest

- **Found by:** A model that tested the first fix.
- **Symptom:** An open connection read overwritten data if the remaining member was rolled back, if the lost nodes were in no lineage, or after a refused rebuild.
- **Cause:** An equal head was taken for equal data. Heads were compared only if a known node was lost. The gateway replaced its head by that of the refused volume's record.
- **Fix:** If nodes are given up, only members that have not restarted keep the connections. A gateway whose owner no replica has seen always needs an equal head. It never adopts a marked record.
- **Test:** `lost_node_option_does_not_serve_a_rolled_back_member_to_an_open_connection`, `refused_rebuild_does_not_make_the_gateway_forget_its_head`, `gateway_with_an_unseen_owner_needs_an_equal_head`.
- **Cost:** Clients are also fenced if the remaining members have merely restarted.
