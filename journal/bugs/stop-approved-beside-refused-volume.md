# A refused volume's member was called safe to stop

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After a restore of etcd and a refused rebuild, a node was "drained" and "safe to stop". Its stop failed the writes of a running guest.
- **Cause:** A replica had moved there after the backup. The rebuild had cleared the cluster's mark, and the refused record kept the backup's assignments.
- **Fix:** An outdated record blocks every stop and the end of every drain, and the review of `node remove` names it.
- **Test:** `no_stop_or_drain_is_approved_beside_a_refused_volume`.
- **Cost:** One refused volume delays all maintenance until it is rebuilt or deleted.
