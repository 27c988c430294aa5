# An acknowledged overwrite of a conflict became unreadable

**Found by** a model that tested the [fix for resyncs of conflicts](resync-of-conflicts.md), which caused it.

**Symptom.** A guest overwrote conflicting blocks while etcd was down. After a restart of the gateway and the replacement of a disk, their reads failed for good.

**Cause.** The owner ended the conflict only in memory. Its successor loaded it from the record, and had the blank target mark the blocks unreadable, so three copies never agreed.
A resync's plan also took the record's conflicts, although its owner had overwritten some.

**Fix.** Such a write is acknowledged once the record lacks the conflict. A plan omits the blocks that its owner has overwritten.

**Tests.** `overwrite_of_a_conflict_is_acknowledged_once_the_record_lacks_that_conflict`, `resync_copies_an_overwritten_conflict_that_the_record_still_lists`.

**Cost.** The overwrite of a conflicting block needs etcd. A restore of etcd to before that write brings the conflict back, which [fingerprints now detect](restored-conflict.md).
