# `replica export` did not warn of an unfinished import

- **Found by:** A model that tested the operator's tools.
- **Symptom:** It wrote zeros for the missing data, and printed no warning.
- **Cause:** It did not read the state of the import.
- **Fix:** It warns if the record or the replica's last generation has that state. It does not refuse, since its purpose is to save any replica.
- **Test:** `replica_export_warns_of_an_unfinished_import`.
- **Cost:** None.
