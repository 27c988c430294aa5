# `migration --revoke` keeps a dead TCP source, and fences the idle destination (open)

- **Found by:** a model that tested the clients.
- **Symptom:** The source wrote last, and its host lost power. `--revoke` before `tcp_timeout` and before the destination's next request fences the destination.
- **Cause:** `WriteEvidence::LastWriter` does not show that the client is alive.
- **Possible fix, not attempted:** Require `--keep` while the other gateway has a connected writer, or probe the source's host.
- **Test (expected failure):** `end_of_a_migration_does_not_fence_the_idle_destination_of_a_dead_source`.
