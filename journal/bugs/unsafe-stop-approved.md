# Maintenance approved stops that gave guests EIO

**Found by:** models that tested the operator's tools, recorded histories and etcd.

**Symptom:** A node was called safe to stop although the volume's writes needed it.

**Cause:** The check treated a registration as membership, counted retiring replicas, ignored etcd's state, and stored nodes instead of requests. A delayed duplicate of an etcd write could apply again.

**Fix:** `Assessment::is_replica_needed` and `iter_substitutes` decide both sides. The controller queries the substitutes and etcd's members. The queue stores each request, and `update_entry` compares the revision too.

**Test:** the tests in `policy/src/maintenance.rs`, and the last four of `tests/cluster/advice.rs`. The delayed duplicate has no test in the project.

**Cost:** A check can take 3 s per 64 silent nodes. The queue has a new field, with a default.
