# A power loss could break a new local cluster

- **Found by:** A review by a model.
- **Symptom:** By the code, `cluster.json` could outlast the keys that it names.
- **Cause:** `local up` created its credentials without the sync of `credentials create`.
- **Fix:** Both commands sync the tree with one function, before the manifest is written.
- **Test:** `new_cluster_syncs_its_credentials_before_its_manifest`, which traces the system calls.
- **Cost:** Five more syncs for each process of a new cluster.
