# A migration source that moves to the destination's gateway writes after `--revoke`

- **Found by:** a model that tested the clients.
- **Symptom:** The destination writes, and then is reset or exits. The TCP source reconnects through the destination's gateway, and only reads. `volume migration --revoke` succeeds, and the source's next write replaces the destination's acknowledged block. A reset destination is fenced. This violates A2 and A8.
- **Cause:** In `admit_client`, a move replaces the entry and drops `has_later_writer`. `check_move` refuses the move only beside an active writer.
- **Fix:** Open. Suggested, and untested: `check_move` also refuses a former entry with `has_later_writer`, and a move beside a suspended writer.
- **Test:** `end_of_a_migration_fences_a_source_that_moved_to_the_destinations_gateway` is expected to fail. It covers the reset destination.
