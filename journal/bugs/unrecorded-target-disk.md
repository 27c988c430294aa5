# A blank disk answered for a resync target

**Found by:** a model that tested the fix for [rolled-back members](rolled-back-members-served.md).

**Symptom:** A resync began while its owner could not reach etcd. The owner crashed, both members were rolled back, and the target's node started without its disk. The old data was served, although the target's disk showed the lost write.

**Cause:** The owner recorded a target's disk only once the resync ran. Without a recorded disk, any answer of that node counted.

**Fix:** The disk is recorded before a resync can need it: by the controller with the assignment, by the commit that removes a member, and by `node remove --former-disk`. That command had also given up every later disk of a target until the next commit.

Making the resync wait for etcd was rejected. The target would then never hold the evidence, and the same old data would be served.

**What remains:** A disk that no record has ever named protects nothing while it is absent and the node runs on the disk that the record does name. The cluster then equals one in which that disk never existed, which is the [rollback of every copy](../rollback-of-every-copy.md). The same holds for a replica that has been absent since before the upgrade, until an owner that reaches etcd has seen it.

**Test:** `rolled_back_members_are_refused_while_an_unrecorded_target_disk_is_not_mounted`, `removal_of_a_former_target_disk_does_not_give_up_the_present_one` and `replacement_is_assigned_with_the_disk_of_its_node`.

**Cost:** A replaced disk of an ejected replica needs `node remove --former-disk` if the owner has crashed and every member has restarted, or if a new owner follows a restart of all of etcd, before an owner has seen the new disk. The absent node already stopped the volume in those cases.
