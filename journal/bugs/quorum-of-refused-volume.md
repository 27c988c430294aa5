# `volume quorum` succeeded on a refused record

- **Found by:** A model that tested the core.
- **Symptom:** The command exited with 0, although a running owner ignores that record and keeps its quorum.
- **Cause:** It checked only the mark of the cluster, not that of the volume.
- **Fix:** It fails, and names `cluster rebuild`.
- **Test:** `write_quorum_of_a_refused_volume_cannot_be_changed`.
- **Cost:** None.
