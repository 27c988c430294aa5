# A finished resync was copied again

**Found by** CI, in `formats::state_of_version_0_1_0_is_recovered_read_and_resynced`, which failed now and then.

**Symptom.** A gateway released the volume between the end of a resync and the commit that adds its target. The next owner's resync copied the same 64 KiB again.

**Cause.** The target pulls the blocks that its source has changed without comparing them. That set can reach back before the common position.

**Fix.** A target that has every write up to the stream's start pulls nothing that way. The comparison still finds any difference.

**Tests.** That test, and `resync_that_ended_before_its_commit_is_not_copied_again`.

**Cost.** None.
