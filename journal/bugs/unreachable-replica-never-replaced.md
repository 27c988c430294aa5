# A detached volume's unreachable replica was never replaced

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The node was registered, but refused connections. The volume stayed `degraded`, and status named no cause.
- **Cause:** An owner's finding ended with its ownership, which reset the replacement timer after each attempt.
- **Fix:** The planner keeps the finding until an owner reaches the node or the node restarts. Status shows it. The first version also kept the findings of an unavailable volume, and so assigned a spare node after a restore of etcd; an existing test showed that.
- **Test:** `detached_replica_on_a_registered_node_is_replaced_only_if_an_owner_cannot_reach_it`.
- **Cost:** None.
