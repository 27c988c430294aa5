# A restore of etcd made a snapshot unconfirmed

- **Found by:** A tester (a model).
- **Symptom:** etcd's backup was taken while `snapshot create` ran. After its restore and a rebuild, that snapshot, or a later one of its name, was `unconfirmed` for good, and could not be exported or cloned.
- **Cause:** The rebuild kept the record's open creations, and an owner only adds to them.
- **Fix:** The rebuild clears them. The next owner derives them from the snapshot directory, as after a loss of etcd.
- **Test:** `snapshot_stays_confirmed_after_the_restore_of_a_backup_from_during_its_creation`.
- **Cost:** None.
