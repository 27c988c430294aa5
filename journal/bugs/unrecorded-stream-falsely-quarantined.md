# A resync target was quarantined because its last stream was not recorded

- **Found by:** The simulator (76 `--snapshots` at a3de72e9, 920000016 `power-cut --snapshots --clones`, and 1000958000016 `queues` near 5bf58777).
- **Symptom:** `FalseQuarantine` of a target whose node no takeover had skipped. In the last seed no operator had acted at all.
- **Cause:** Only the exact origin of a stream showed that no takeover had skipped its node. The stream's owner had ended before it stored that origin. The record then had none, or that of an earlier stream, which also kept a final position from adding one.
- **Fix:** Each takeover gives every replica outside the head an origin in the swap that acquires the volume. A member's fork serves the same purpose (970001535 `restores`). An origin covers all later streams, and a takeover that skips the node removes it, whatever its epoch. See [the design](../recorded-forks.md#resync-targets).
- **Test:** `answering_target_with_the_write_of_a_waived_member_is_not_quarantined`, `final_position_covers_a_target_whose_resync_was_not_recorded`, `final_position_covers_a_member_whose_resync_was_not_recorded`, `origin_covers_the_streams_of_later_owners_until_a_takeover_skips_its_node`.
- **Cost:** A target's copy of a skipped member's later write is always only saved to a file. A skipped target loses the origin of an older stream too, and is quarantined if that is older than the retained history.
