# A creation placed replicas on a drained node

- **Found by:** A model that tested the operator's tools.
- **Symptom:** `node drain --wait` exited with 0, and a concurrent creation then used that node.
- **Cause:** The creation had selected its nodes before the drain, and wrote its records after it.
- **Fix:** After it has set its flags, a drain takes the allocation lock. Each earlier creation is then in its view, or has lost its token. The planner's writes have [their own condition](drain-overlapped-move.md).
- **Test:** `delayed_creation_places_no_replica_on_a_drained_node`.
- **Cost:** A drain's start waits for the record writes of a creation, or for the lease of a controller that died during them.
