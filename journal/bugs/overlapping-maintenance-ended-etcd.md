# Two approved stops ended etcd's quorum

- **Found by** a model that tested the operator's tools.
- **Symptom.** Two nodes without a common volume were both safe to stop. Their machines also ran etcd members, so guests got EIO.
- **Cause.** The check counted the etcd members that were absent, but not those that an approved stop was about to take.
- **Fix.** Each earlier request with a running node counts as one member. The controller does not know where members run. A machine whose node has stopped and whose member stops later is not counted in between.
- **Test.** `advice::overlapping_maintenance_is_refused_while_both_could_stop_an_etcd_member`.
- **Cost.** With three members, a second maintenance waits until the nodes of the first have stopped, or it is ended.
