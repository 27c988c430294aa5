# A reader kept a finished migration going

- **Found by:** A tester (a model).
- **Symptom:** After the detach of the source's writer, a reader on the source's gateway moved the volume back and forth 13 times a second, and the next migration was refused.
- **Cause:** A volume counts as migrating while two gateways have attachments, and the detach ended only the writer.
- **Fix:** During a migration, the detach of a gateway's last writer also ends that gateway's readers. Refusing `--migrate` beside a reader would not suffice, since readers can join a running migration.
- **Test:** `detach_of_either_writer_ends_a_migration_that_has_readers`.
- **Cost:** Such a reader must be attached again on the guest's new gateway.
