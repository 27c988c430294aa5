# `migration --revoke` keeps a dead TCP source, and fences the idle destination

- **Found by:** a model that tested the clients.
- **Symptom:** The source wrote last, and its host lost power. `--revoke` before `tcp_timeout` and before the destination's next request fences the destination.
- **Cause:** `WriteEvidence::LastWriter` does not show that the client is alive.
- **Fix:** Without `--keep`, the command never chooses between the active writers of two gateways.
- **Tests:** `end_of_a_migration_does_not_fence_the_idle_destination_of_a_dead_source`, `idle_destination_is_not_fenced_in_favor_of_the_last_writer`.
- **Cost:** The operator stops or detaches the other guest first, or passes `--keep`. That includes a guest whose gateway has crashed.
