# A sole member did not serve a block that the former gateway had reported as acknowledged

- **Found by:** A review by a model.
- **Symptom:** After a gateway's crash, only one member was reachable, and the last written block was unreadable. It stayed so after that gateway had returned and published its acked position.
- **Cause:** A read-only owner used the acked position as of its takeover.
- **Fix:** A read also uses the positions that the record has gained since.
- **Test:** `sole_reachable_member_serves_the_last_block_once_the_former_gateway_has_answered`.
- **Cost:** None. Without that gateway, [the wait is necessary](../necessary-waits.md).
