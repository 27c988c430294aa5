# Resizes and creations passed the overcommit limit

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A resize allocated a node in maintenance 50 times its capacity. Two controllers each accepted a creation of which only one fit.
- **Cause:** A resize checked only the nodes that accept replicas, and the lock around the check was local to a controller.
- **Fix:** A resize checks every node that keeps its replica. Controllers also take one lock in etcd. A holder loses it with its registration, so its writes also need a [fencing token](delayed-allocation.md).
- **Test:** The tests in `repair.rs` whose names contain `overcommit_limit`.
- **Cost:** Two more writes to etcd for each request. After a holder's crash, creations and resizes wait for its 7 s lease.
