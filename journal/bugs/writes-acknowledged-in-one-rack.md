# Two replicas of one rack acknowledged writes alone

**Found by:** a tester (a model).

**Symptom:** After an outage of two racks, an urgent replacement shared the rack of a returned replica. A stall of the third rack ejected its member, and writes continued in one rack. When that rack failed, the volume was unavailable although two racks were up.

**Cause:** The owner counted replicas against `min_write_replicas`, whereas the controller counted racks. The record had the racks only during a move.

**Fix:** The record has the racks whenever two assigned nodes share one. Every comparison of the owner with the minimum counts racks: for an acknowledgement, a generation, an ejection and a reservation. So does the approval of a stop.

**Test:** `two_replicas_of_one_rack_acknowledge_no_write`, `stalled_replica_of_a_shared_rack_is_ejected`.

**Cost:** Such a volume is read-only while only that rack works. A change of a node's rack can make a volume with `min_write_replicas` 3 read-only until it has a replacement.
