# A migration source that moves to the destination's gateway writes after `--revoke`

- **Found by:** a model that tested the clients.
- **Symptom:** The destination writes, and then is reset or exits. The TCP source reconnects through the destination's gateway, and only reads. `volume migration --revoke` succeeds, and the source's next write replaces the destination's acknowledged block. A reset destination is fenced. This violates A2 and A8.
- **Cause:** In `admit_client`, a move replaces the entry and drops `has_later_writer`. `check_move` refuses the move only beside an active writer.
- **Fix:** [The command needs evidence or `--keep`](../end-of-a-migration.md), and a client that has moved or reconnected gives none by reading. The advice to wait for a write is gone. A writer cannot move beside a suspended writer either.
- **Tests:** `source_cannot_move_to_the_gateway_of_a_suspended_destination`, `source_that_moved_after_the_destinations_exit_outlasts_no_command`.
- **Cost:** The operator names the survivor.
