# A `NO_HOLE` zero write stopped all writes for 600 ms on a paused node

**Found by** a model that tested the core.

**Symptom.** The node's session then ended, and its replica needed a resync, also under `majority`.

**Cause.** The write waited for every replica's reservation at the front of the queue. Nothing was sequenced, so the failure detector saw no lag.

**Fix.** Once enough replicas with ample space have granted the write, it waits four ejection timeouts for the others. It is then sequenced, and the
failure detector treats the silent replica like any other. That node reserves the space itself, and is ejected if it has none. A node that is low on space is still awaited.

**Tests.** `preallocation_does_not_wait_for_a_paused_replica`, `preallocation_that_a_paused_replica_cannot_store_leaves_its_margin_free`.

**Cost.** A node that shows no progress on a reservation for 80 ms can now be ejected, and rejoins by replay.
