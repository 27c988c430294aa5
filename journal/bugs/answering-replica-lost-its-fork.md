# A takeover without one node caused the quarantine of another

**Found by:** the simulator, with seed 810000730 of `power-cut --snapshots --clones`.

**Symptom:** A replica that was only behind was quarantined after `cluster recover` had proceeded without a different node.

**Cause:** That takeover removed the previous owner's forks of all nodes. The replica had an unacknowledged write past a fork of restarted members, which only its fork showed to be harmless.

**Fix:** The owner remembers which nodes have answered for its proof, and keeps their forks.

**Test:** `replica_that_answered_a_takeover_keeps_its_fork`.

**Cost:** None.
