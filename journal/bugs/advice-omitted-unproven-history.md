# Status offered only the choice that erased the volume's history

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After a power loss of a diverged volume, its members were `unproven`. The only advised `volume resolve` kept the quarantined history, without an export.
- **Cause:** The advice found no replica for the volume's history, because it ignored unproven members.
- **Fix:** If no member is offline, it names the unproven one with the latest position.
- **Tests:** `resolution_steps_save_and_keep_an_unproven_member`.
- **Cost:** None.
