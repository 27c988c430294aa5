# No option selected the later of two promotions

- **Found by:** The simulator (seed 90566608, `restores`).
- **Symptom:** Two promotions had diverged, and the restored record named a third head that no replica held. Every set of lost nodes was refused, or selected the earlier promotion.
- **Cause:** `--lost-node` means both that a node's former data is gone, and that its present history is given up. Giving up the third head needed the first meaning for the promoted node.
- **Fix:** The refusal gives each history's generation id, and `--keep-generation ID` selects one before any other rule. An id belongs to one volume, so it affects no other.
  Inferring the choice from the lost nodes cannot work if the erased head and the promotion have the same single member.
- **Tests:** `rebuild_can_select_a_promotion_of_a_member_of_the_erased_head` and `kept_generation_selects_a_history_whose_node_is_named_as_lost`.
- **Cost:** One option, and the field `kept_generations` of the request.
