# A resyncing replica answered a read

**Found by** the simulator, in seed 94076998 of `--profile disk-faults --snapshots` at addd751.

**Symptom.** `StaleReplicaUsed`. The owner had abandoned the read, so no client saw a wrong result.

**Cause.** A reply that names a corrupt block waits for a commit. The node checked that the replica was intact only before that wait, and a resync began during it.

**Fix.** The node checks again after the commit, and drops the reply as it does before.

**Test.** `reply_for_a_corrupt_block_is_dropped_if_a_resync_begins_before_its_commit`.

**Cost.** None.
