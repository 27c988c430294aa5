# A torn proposal erased the final position from a rebuild

- **Found by:** A review by a model.
- **Symptom:** A read-only volume returned a block. Its owner crashed while it added a second member, and etcd was lost. After the rebuild, an earlier owner's unacknowledged write replaced that block, although no disk had lost anything.
- **Cause:** A replica keeps one prepared generation, so the proposal replaced the entry of the final position. The other member lacked the proposal, so the rebuild knew that it was never committed, and ignored it.
- **Fix:** If the newest attempt is a takeover's and is disproved, the rebuilt record has its start as the final position. Sending the proposal to the serving members last was the other option, but the next proposal would tear that one.
- **Test:** `rebuild_keeps_the_position_that_was_read_although_a_torn_proposal_has_replaced_its_entry`.
- **Cost:** After such a rebuild, a takeover needs a member at that position, also if no client had read.
