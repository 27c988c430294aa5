# An acknowledged block was unreadable although two replicas had it

**Found by:** a review by a model.

**Symptom:** With `min_write_replicas` 3, the gateway's host and one node failed within 3 s of a write. Reads of that block waited until the node returned.

**Cause:** The replicas had not learned of the acknowledgement. The absent member might lack the write, and a later owner could start from that member alone and drop it.

**Fix:** When a read needs such a write and members in two racks have it, the owner stores its position as the record's `min_takeover_position`, and then answers. Writes pay nothing.

**Test:** `read_only_volume_serves_a_block_that_was_acknowledged_just_before_a_crash`, `inherited_write_that_was_read_outlasts_a_takeover_or_a_rebuild`.

**Cost:** Until the next commit, a takeover needs a replica with that write. If only one replica is reachable, the read [still waits](../final-position.md#one-replica).
