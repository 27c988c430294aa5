# `migration --revoke` fenced the resumed source of a failed migration

- **Found by:** a model that tested an earlier fix, which caused it.
- **Symptom:** The destination had written once and left. The command exited with 0, and the only guest lost its disk.
- **Cause:** It fenced every [earlier writer](revoke-ignores-last-writer.md). The record does not distinguish a resumed source from a half-open connection.
- **Fix:** If that is the only writer and its gateway is the owner, the command fails and names both ways to continue.
- **Test:** `end_of_a_failed_migration_is_refused_until_the_resumed_source_has_written`.
- **Cost:** The permit stays until the guest writes or is detached.

[A later rule](../end-of-a-migration.md) replaced this fix.
