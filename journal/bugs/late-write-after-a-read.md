# A dead client's write took effect after its successor had read the block

**Found by:** a tester (a model).

**Symptom:** The volume's only client read a block twice, without writing it, and got different data. The volume was read-only after a takeover, and a member returned between the reads.

**Cause:** An owner without a generation of its own let a late member raise its position, and replayed that member's unacknowledged writes. Nothing recorded that reads had been served without them.

**Fix:** Before such an owner answers a client's read, it stores its position as a fork of the head, if its proof is exact. Members with later writes are resynced, one at a time. A later owner takes a member at that position as proven, and otherwise waits for the absent members.
A flag in the owner alone would not outlast a takeover. Refusing all reads of a read-only volume after a gateway's crash would break the promise that reads continue. A clean release would also state that the position was acknowledged, and so disqualify a running member just below it.

**Test:** `read_only_takeover_scenarios`. `f9_write_waits_until_the_exclusion_is_durable` had expected the late write.

**Cost:** That read needs a write to etcd, and the late member a resync. If the member that served the read fails too, the volume waits for it or for `cluster recover`.
This fix left [three gaps](late-write-outlasted-the-final-position.md).
