# A blank replica kept a record from being confirmed

- **Found by:** The simulator. Seed 180023390 is the second case. Seeds 131011751, 132133748 and 160324656 were traced to the first at their commits, and 170244747 has their signature.
- **Symptom:** After a restart of etcd, the volume stayed unavailable although its members were intact, and status predicted service.
- **Cause:** The owner knows prepared entries, and status does not.
  1. An entry named a blank or unassigned node, and `cluster recover` proceeded without a dead one. The plan promised a recovery, which the owner refused.
  2. The owner had begun the first copy to a blank node, and still judged it by its blank answer. That copy ends only after the confirmation.
- **Fix:** With a waiver, only the head's members must be intact or given up. The waiver already accepts old data after a restore, and the operator could have stopped the blank node and named it too.
  An owner also counts the target of its own first copy as a new session would.
- **Rejected:** Ignoring an unassigned node without a waiver, since the witness quorum shows a restore that erased its assignment. That quorum can itself be waived, and
  [the rule has prevented a loss](unassigned-successor-taken-for-removed.md).
- **Tests:** `waiver_ends_the_wait_if_a_prepared_generation_names_a_blank_node` and `first_copy_that_the_owner_has_begun_counts_toward_its_confirmation`. The simulator's exemption for the first case is gone.
