# An interrupted finalization left I/O limits only in etcd

- **Found by:** A tester (a model).
- **Symptom:** After a later loss of etcd, the rebuilt volumes were unlimited.
- **Cause:** Only the request's handler converted the limits of format 5.
- **Fix:** The elected controller converts any record that has needed it for 30 s. The delay lets a running command wait for the replicas itself.
- **Test:** `limit_survives_a_loss_of_etcd_after_an_interrupted_finalization`.
- **Cost:** None.
