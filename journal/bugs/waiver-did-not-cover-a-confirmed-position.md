# A volume still waited after `cluster recover`

- **Found by:** A review by a model.
- **Symptom:** After a restart of etcd, a node answered the confirmation with the highest position, and then died or lost its disk. `cluster recover --without` refused the volume, and only `node remove` ended the wait, which gives up all the node's data.
- **Cause:** The confirmation stores each replica's position, and only a removal gave one up. Had the node died a moment earlier, the waiver would have sufficed.
- **Fix:** A waiver clears its node's position, and the plan lists the risk of a restored etcd. It lowers no position that a read has required, and does not choose between contradictory bounds. The stored maximum now falls too, which `node remove --former-disk` had left in the way of a later confirmation.
- **Test:** `waiver_ends_the_wait_for_a_node_that_failed_after_it_had_answered_the_confirmation`, `waiver_gives_up_a_position_that_only_its_node_has_shown_to_the_confirmation`.
- **Cost:** None.
