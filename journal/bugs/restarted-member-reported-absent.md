# Status took a restarted member for an absent one

- **Found by:** A model that tested the operator's tools, and one that tested the core.
- **Symptom:** After a promotion, a divergence and a restart of the promoted node, status asked to start that running node. Its only command erased the served history without a copy.
- **Cause:** A read-only volume commits no generation, so the proven member stays `behind`. The advice accepted only `in_sync`, and listed every other member as absent.
- **Fix:** A member that follows the owner of a read-only volume has its history. Only offline nodes are to be started.
- **Test:** `status_offers_both_histories_after_a_restart_of_the_promoted_node`.
- **Cost:** None.
