# An interrupted import of a full backup left its volume

- **Found by:** A tester (a model).
- **Symptom:** After a controller's crash, the import's volume stayed `unavailable`, and a repeated import was refused because of its name.
- **Cause:** Only the request's handler deleted the incomplete volume.
- **Fix:** The elected controller deletes it once the next owner has found that the import has not stored its snapshot. A repeated import does the same at once. A volume with a promotion or a quarantine is left to the operator, since another history may have the backup.
- **Test:** `volume_of_a_full_import_is_deleted_after_a_crash_of_its_controller` and `full_import_can_be_repeated_after_a_crash_of_its_controller`.
- **Cost:** None. The volume still remains after a crash between its creation and the start of the import, where it equals that of a running `volume import`, and after a loss of etcd.
