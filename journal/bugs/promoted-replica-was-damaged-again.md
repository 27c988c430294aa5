# A promoted replica was damaged again after a crash

- **Found by:** The simulator.
- **Symptom:** A damaged replica was promoted right after its node's start. The node crashed, and the replica needed another promotion.
- **Cause:** Each recovery marks the replica until two checkpoints have replaced the damaged file's stamps. A resync waited for those, but a promotion cleared the mark at once.
- **Fix:** The node prepares the promotion of a damaged replica only after those checkpoints.
- **Test:** `crash_after_a_promotion_does_not_bring_the_damage_mark_back`.
- **Cost:** Such a promotion waits for them. A full disk may never finish them, so it prepares at once as before, and the oracle still accepts the repeated mark.
