# An interrupted finalization left I/O limits only in etcd

- **Found by:** A tester (a model).
- **Symptom:** After a later loss of etcd, the rebuilt volumes were unlimited.
- **Cause:** Only the request's handler converted the limits of format 5.
- **Fix:** The elected controller converts any record that needs it, within 2 s. A running command waits for the replicas of all that needed it before the raise. The first fix delayed the conversion by 30 s instead, in which a loss of etcd still dropped the limits.
- **Test:** `limit_survives_a_loss_of_etcd_after_an_interrupted_finalization`.
- **Cost:** None.
