# Status advised a removal that recovers nothing

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Under `majority`, with one restarted member, removing the two others left the volume unavailable.
- **Cause:** The advice ignored the head's quorum.
- **Fix:** It is given only if the remaining members form a takeover quorum.
- **Test:** `removal_is_advised_only_if_the_remaining_members_have_a_proof`.
- **Cost:** None.
