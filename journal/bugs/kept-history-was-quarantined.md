# Keeping a quarantined history quarantined every replica

- **Found by:** A model that tested the core.
- **Symptom:** `cluster rebuild --keep-generation` succeeded, and the volume stayed unavailable.
- **Cause:** A rebuild does not end a replica's quarantine, and the next owner quarantined the history that had been serving.
- **Fix:** Such an id selects nothing while another history can serve. The refusal names the quarantined nodes and `volume resolve`.
  The same holds for `--lost-node`, which applies to all volumes and may name a running node only for its former disk. If no other history answers, the outcome says that the volume needs `volume resolve`.
- **Tests:** `quarantined_history_is_not_kept_beside_one_that_can_serve`, `lost_node_does_not_select_a_quarantined_history` and `outcome_names_the_resolution_if_only_a_quarantined_history_remains`.
- **Cost:** None.
