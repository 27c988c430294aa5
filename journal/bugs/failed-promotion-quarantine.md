# A failed promotion caused a needless quarantine

**Found by:** a model that read the code of generation changes.

**Symptom:** A replica was rolled back to before it activated a committed entry. Its promotion failed, and the next owner quarantined it for writes past the fork.

**Cause:** The promotion's entry replaced the prepared one. The writes behind that entry then seemed to belong to its parent, and classification took the start of any child for the fork.

**Fix:** An owner never withdraws a write, so its own later generations contain all of them. The fork is now the start of the first generation of another owner, both for a quarantine and for saving discarded writes.

**Test:** `uncommitted_promotion_keeps_an_older_prepared_ancestor_of_the_head`.

**Cost:** None.
