# Keeping a quarantined history quarantined every replica

- **Found by:** A model that tested the core.
- **Symptom:** `cluster rebuild --keep-generation` succeeded, and the volume stayed unavailable.
- **Cause:** A rebuild does not end a replica's quarantine, and the next owner quarantined the history that had been serving.
- **Fix:** Such an id selects nothing while another history can serve. The refusal names the quarantined nodes and `volume resolve`. A selection with `--lost-node` is unchanged.
- **Test:** `quarantined_history_is_not_kept_beside_one_that_can_serve`.
- **Cost:** None.
- **Open:** `--lost-node` can still select a quarantined history. `lost_node_does_not_select_a_quarantined_history` is the expected failure.
