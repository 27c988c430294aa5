# A write that only a resync target had stored was discarded

**Found by:** a model that read the documented limits.

**Symptom:** Both members lost their last write in a crash. The resync target had it, but had not learned of its acknowledgement. The volume served the old data, and the next resync saved the write to a file and discarded it.

**Cause:** A target's answer gave only its position, which omits the writes of its stream.

**Fix:** The answer includes the stream's last write. If the head's owner sent that stream, a takeover loads those writes as it does a damaged member's. The target's next resync waits until the members have stored them.

**Test:** `streamed_write_is_served_*`, `resync_of_a_target_waits_until_its_streamed_writes_are_stored_elsewhere`.

**Cost:** None measured. A takeover may replay a write that was never acknowledged, which the promises allow.
