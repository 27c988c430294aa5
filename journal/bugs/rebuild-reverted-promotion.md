# A rebuild reverted a promotion

- **Found by:** A model that followed the open leads.
- **Symptom:** After a restore, `cluster rebuild` served the data from before a promotion. The promoted node was wiped, and its replacement was down.
- **Cause:** Only absent and lost nodes counted as possible members of a later generation. A former member that answered blank did not.
- **Fix:** A blank node among the last three members needs `--lost-node`, like a blank member. A blank assigned node counts as a possible member.
- **Test:** `wiped_former_member_blocks_the_rebuild_until_it_is_declared_lost`.
- **Cost:** A degraded volume whose ejected node has a new, still empty disk needs `--lost-node`.
