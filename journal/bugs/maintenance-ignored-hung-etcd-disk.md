# A stop was approved while the disk of an etcd follower hung

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Status had no warning. After the approved stop of another rack, etcd could not commit, and a guest got EIO.
- **Cause:** Each member that answered `Status` counted, and that call needs no disk.
- **Fix:** Each member must serve a linearizable read. The check first commits one log entry, since an idle member does not touch its disk. The periodic survey does not: entries without a revision would weaken the detection of a replaced Raft log.
- **Test:** `maintenance_is_refused_while_the_disk_of_a_follower_hangs`.
- **Cost:** One log entry per check, and one read per member, controller and second. A check takes 5 s longer during the fault.
