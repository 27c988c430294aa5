# `migration --revoke` does not know which client wrote last (open)

- **Found by:** a model that tested the clients.
- **Symptom:** It keeps a source whose gateway has crashed or whose connection is half-open, and the source's resent write replaces the destination's. It also fences a suspended destination that wrote last.
- **Cause:** `set_migration_permit` selects writers by their state.
- **Possible fix, not attempted:** Record the last gateway that wrote under the permit. The last owner is insufficient, because the destination of a failed migration acquires the volume to read.
- **Tests (expected failures):** `end_of_a_migration_fences_the_source_of_a_crashed_gateway`, `end_of_a_migration_keeps_a_suspended_destination`.
