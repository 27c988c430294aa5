# A revoked operator finished a backup import

- **Found by:** A tester (a model).
- **Symptom:** An upload that had started before `credentials revoke` replaced all blocks of the volume after it.
- **Cause:** A revocation ended only streamed responses.
- **Fix:** It also ends a streamed request body, which undoes the import. The body's end reads the list from etcd again, so a controller whose watch lags commits nothing either.
- **Test:** `revocation_ends_and_undoes_a_running_import`.
- **Cost:** One more read of etcd for each import.
