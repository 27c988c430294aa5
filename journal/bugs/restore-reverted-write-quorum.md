# A restore reverted the write quorum

- **Found by:** A model that tested recovery.
- **Symptom:** After a restore and a rebuild, a volume that had been set to `all` acknowledged on a majority again.
- **Cause:** The rebuild kept the setting of the restored record.
- **Fix:** A rebuild sets `all`, and its report names each volume that had `majority`. The head's quorum would not suffice, since a change on a detached volume reaches no replica.
- **Test:** `restore_does_not_revert_the_write_quorum`, `restored_majority_is_reset_and_reported_although_no_replica_is_newer`.
- **Cost:** `majority` must be set again after a restore, as after a loss of etcd.
