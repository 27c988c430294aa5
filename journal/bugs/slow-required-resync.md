# A slow replica that writes needed never finished its resync

**Found by:** a model that tested the fix for slow required replicas.

**Symptom:** With one node down and another 2.2 s slow, every write failed with EIO.

**Cause:** The timeout doubled only for a follower. A resync target had a fixed 2 s.

**Fix:** It also doubles, up to 8 s, for a target that writes need.

**Test:** `slow_resync_target_becomes_a_member_when_writes_need_it`.

**Cost:** Such a target that hangs is dropped later.
