# An interrupted resync was quarantined after 4,096 generations

**Found by:** a model that read the classification of unfinished resyncs. A scenario then reproduced it.

**Symptom:** A node crashed during a resync, and returned after more generations than a lineage retains. Its replica was quarantined, as holding blocks of another history.

**Cause:** The generation in which the resync began had left the head's lineage, and nothing else showed that it was an ancestor.

**Fix:** The owner stores that generation in the replica's assignment. A promotion removes it, and so does a takeover that may have dropped a streamed write. Without it, as after a rebuild or a resync during an outage of etcd, the replica is still quarantined, as the promises permit.

**Test:** `target_that_is_absent_for_longer_than_the_retained_history_is_resynced`.

**Cost:** One write to etcd at the start of each resync, for which nothing waits. It replaces the write that recorded the target's disk.
