# A deleted snapshot was read from a replica that was behind

- **Found by:** A model that tested backups.
- **Symptom:** An open connection read it again once a stopped node returned.
- **Cause:** The record was read only after every replica had failed.
- **Fix:** Each export watches the record, and fails its requests once a trusted one lacks the snapshot.
- **Test:** `deleted_snapshot_is_not_read_from_a_replica_that_missed_the_deletion`.
- **Cost:** One watch for each connection to a snapshot.
