# A snapshot's reader got EIO when its gateway alone had lost etcd

- **Found by:** A tester (a model).
- **Symptom:** Reads of an attachment that nobody had ended failed after 30 s, once the volume had a new generation.
- **Cause:** The gateway's [lease](../snapshot-attachment-lease.md) took every later generation for a revocation, and only etcd could show otherwise.
- **Fix:** From format 7 on, the members read the attachment from etcd for that gateway.
- **Test:** `reader_of_a_gateway_without_etcd_outlasts_an_unrelated_generation`.
- **Cost:** In that state each reader causes up to three reads of etcd a second, and waits 100 ms for each renewal.
