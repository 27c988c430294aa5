# A rebuild listed an unconfirmed snapshot as complete

- **Found by:** A model that read the code, and one that tested recovery.
- **Symptom:** After a loss of etcd, a snapshot that may have been taken after its command had ended lost its `unconfirmed` state.
- **Cause:** That state was only in the record.
- **Fix:** A creation sets a flag in the snapshot directory. The command clears it with a second request, and an owner lists each flagged snapshot as unconfirmed. Marking every snapshot after a rebuild was rejected, since the advice is to delete such snapshots.
- **Test:** `snapshot_that_is_taken_after_its_controller_died_is_unconfirmed`.
- **Cost:** A second write of the directory for each creation, and a second takeover of a detached volume.
