# `migration --revoke` fenced the running guest in favor of a crashed owner

- **Found by:** a model that tested the clients.
- **Symptom:** One gateway of a migration crashed as the owner, and the command fenced the connected guest of the other.
- **Cause:** With a writer on each gateway it kept the record's owner, which a crashed gateway remains until its lease expires.
- **Fix:** The owner counts only after it has answered a probe in the record. The command waits 10 s for that or for a new owner, and otherwise fails and names `volume detach`.
- **Test:** `end_of_a_migration_does_not_fence_the_source_in_favor_of_a_crashed_owner`.
- **Cost:** Two more swaps when both gateways still have clients.

[A later rule](../end-of-a-migration.md) replaced this fix.
