# A drain failed with a false reason, or waited without one

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The drain of the target of a move failed with "add a node", and then finished. Beside a stopped node in maintenance, a drain waited silently.
- **Cause:** The check did not count a retiring replica that the planner would keep, and expected the replacement of a node in maintenance.
- **Fix:** It follows the planner in both cases. A drain still waits for any other stopped node until that is replaced.
- **Tests:** `drain_of_the_target_of_a_move_is_not_blocked` and `drain_names_a_stopped_node_in_maintenance`.
- **Cost:** None.
- **Later:** That wait had no reason either. It is now `drain_delay_reason`, which `--wait` prints. As a `drain_blocked_reason`, each restart of a node would have failed that command.
  The test is `drain_names_a_stopped_node_that_is_not_in_maintenance`.
