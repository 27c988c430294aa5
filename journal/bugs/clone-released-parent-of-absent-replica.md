# A clone released a parent that one replica still needed

- **Found by:** A review by a model.
- **Symptom:** The copy finished while a node was down, and the parent was deleted. After that node's replica was promoted, nearly all reads failed.
- **Cause:** A write quorum's cursor made the clone flat.
- **Fix:** The record shows a clone as flat only once every assigned replica has the final cursor. [The design](../clone-cursor.md) has the options.
- **Test:** `parent_stays_pinned_until_an_absent_replica_has_the_copy`, `parent_outlasts_a_replica_that_missed_the_copy`.
- **Cost:** `volume flatten --wait` fails after a minute while a replica stays offline, and the parent cannot be deleted until that replica is in sync or replaced.
