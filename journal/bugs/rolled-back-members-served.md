# Rolled-back members were served while an intact replica was absent

**Found by:** a model that recorded and checked histories on real processes.

**Symptom:** After a crash of the gateway and all nodes, two disks returned without a flushed write. If the third node started over 6 s later, was a resync target, or ran without its disk mounted, reads returned the old data. That node could then be resynced without an operator.

**Cause:** An inexact proof replaced a missing answer by a timeout, and took a blank disk for a lost one. For the same reason, an owner forgot the later position of a member that failed while its writes were loaded.

**Fix:** An inexact proof needs an answer from every assigned node, and from each member's own disk. A sole restarted survivor needs the removal of the others. Status names the nodes and `node remove`, which has `--former-disk` for a node that already runs on a new disk. The simulator's oracle no longer exempts these cases. Its operator gives up only members that have really lost the head, and the checks of acknowledged writes stay in force.

**Test:** `rolled_back_members_are_refused_*` and `member_that_fails_during_the_load_of_its_later_write_is_awaited` in the simulator; `rolled_back_members_are_refused_until_the_survivor_starts` on real processes.

**Cost:** If a volume's owner crashes and all its members restart, a dead node or a replaced disk keeps it unavailable until an operator runs one command for that node. The loss of one rack, gateway, controller or etcd member needs none: a member that has not restarted, or a seal, is an exact proof.

**Later:** A model that tested this fix found that a resync target on an unmounted disk still counted as an answer. The owner now records each target's disk (`rolled_back_members_are_refused_while_the_disk_of_a_resync_target_is_not_mounted`). The resync does not wait for that, so a target whose resync began during an outage of etcd remains unprotected.
