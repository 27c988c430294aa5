# A restored etcd made a parent count as deleted

- **Found by:** A tester (a model).
- **Symptom:** etcd was restored from before the parent snapshot. After a short pause of the parent's nodes, a clone's guest and a snapshot's reader got EIO until the rebuild.
- **Cause:** Both readers took a record without the snapshot for a deletion, without checking that etcd was current.
- **Fix:** One function looks up such a record. It returns an unexpected or missing one only between two checks of the cluster.
- **Test:** `guest_outlasts_an_outage_of_a_parent_that_a_restored_etcd_lacks`.
- **Cost:** Two more calls of etcd before a read reports a deletion.
