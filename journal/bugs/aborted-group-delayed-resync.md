# An unlisted snapshot kept a volume read-only

- **Found by:** The simulator.
- **Symptom:** A volume with `min_write_replicas` 3 stayed read-only. Its resync waited for the deletion of a snapshot that no command could name.
- **Cause:** The snapshot belonged to an aborted group, and the other replicas had lost a page of its map. Only a deletion request released it, and the abort's own deletion needs a writable volume. A single creation whose owner ended before it listed the snapshot had the same effect.
- **Fix:** A resync does not preserve the tentative, unlisted snapshot of an aborted group. A read-only owner lists any other snapshot for which a resync waits, so that an operator can delete it.
- **Test:** `resync_does_not_preserve_the_snapshot_of_an_aborted_group`, `unlisted_snapshot_that_delays_a_resync_is_listed_and_can_be_deleted`.
- **Cost:** None.
