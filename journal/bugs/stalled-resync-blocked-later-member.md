# A read-only volume waited for the resync of a hung node

**Found by:** the simulator.

**Symptom:** Two members had passed the final position. One hung during its resync, and the other's resync, which would have made the volume writable, did not start.

**Cause:** Such members are resynced one at a time, and a resync counted as running for as long as its session was open.

**Fix:** A resync that has not advanced for 5 s delays no other.

**Test:** `stalled_resync_delays_no_other_member_for_long`.

**Cost:** None.
