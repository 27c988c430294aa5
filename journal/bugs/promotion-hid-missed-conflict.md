# The preview of a promotion omitted a missed conflict mark

- **Found by:** A review by a model.
- **Symptom:** The promoted replica served its old copy of a block, although the preview showed a later position.
- **Cause:** The preview ignored the record's conflicts.
- **Fix:** It names the ranges, and its token covers them, so the operator chooses that loss. Marking them again was rejected: the record has a superset, and intact blocks would become unreadable.
- **Test:** `promotion_names_the_conflicts_that_its_replica_may_have_missed`.
- **Cost:** None.
