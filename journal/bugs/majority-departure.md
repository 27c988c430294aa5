# A member that lagged under a majority lost its current blocks

**Found by:** a model that read the code of departures.

**Symptom:** Under `majority`, a replica left without an acknowledged write. It returned while its only source could not read its checksums, and the resync made a block unreadable that no write had changed since.

**Cause:** A departure listed only the unacknowledged writes. It did not reach back to the member's position, so the resync used the changes since the bitmap's base, which include writes that the member has.

**Fix:** Under `majority`, each replica also keeps the extents of the acknowledged writes that a member may lack: at most 3,072, which exceeds what an owner sends without a confirmation. A departure includes them. Any number of writes can follow the end of the member's session, so each `Advance` with a lagging member starts a departure too, and the last one stays. The simulator's check of a returning replica's blocks no longer exempts `majority`.

**Test:** `replica_that_left_under_a_majority_keeps_its_unchanged_blocks`, `replica_that_a_majority_removes_late_keeps_its_unchanged_blocks` and `lagging_member_of_a_majority_keeps_its_unchanged_blocks`.

**Cost:** Up to two lists of 3,072 extents, in memory and in each checkpoint, for each busy replica of a `majority` volume.
