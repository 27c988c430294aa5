# A rebuild took a node's disk id from the restored etcd

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Old data. A promoted node restarted without its disk. A `cluster rebuild --restored` within 7 s of the restore succeeded without `--lost-node`, and reverted the promotion.
- **Cause:** The backup's registration made the node count as live with its former disk, while the new process answered.
- **Fix:** The node states its disk id before and after the listing of its replicas.
- **Test:** `rebuild_takes_the_disk_of_a_former_member_from_its_answer`.
- **Cost:** One more request to each node in a rebuild.
