# A rebuild reverted a promotion that only one absent node knew

- **Found by:** A model that followed the open leads.
- **Symptom:** A former member was promoted and wrote with a replacement. It was then rolled back, the replacement was down, and `cluster rebuild` served the replaced history.
- **Cause:** The rebuild ignored fewer than `min_write_replicas` absent nodes, unless one of four kinds of trace suggested a promotion. A rollback leaves none of them.
- **Fix:** Every absent node must answer or be named with `--lost-node`. That one rule replaces the count and the traces.
- **Tests:** `rebuild_waits_for_the_replacement_of_a_promoted_replica_that_was_rolled_back` and `absent_nodes_that_could_hold_a_disjoint_generation_block_the_rebuild`.
- **Cost:** One absent node makes the rebuild refuse every volume, not only its own. Running guests [continue](refused-rebuild-stops-guest.md).
- **Rejected:** Exempting a volume whose members have never restarted and name no other node. A finished resync target can be promoted during a partition, after a later owner has
  removed it from its source's `copy_targets`. The answering replicas then equal those of a volume that never moved: `rebuild_waits_for_a_promoted_resync_target_that_no_replica_names`.
