# A refused record served a deleted snapshot

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After a restore of etcd and a refused rebuild, `volume export vm@daily` returned a deleted snapshot of that name, even one of a deleted volume.
- **Cause:** The name was resolved from the backup's list, and a replica that had missed the deletion served that id.
- **Fix:** Exports, `volume attach` and `snapshot diff` resolve no name while the metadata or the record is outdated, or until an owner has confirmed the list. `snapshot list` fails then too: after a successful rebuild it had listed the deleted snapshot as complete.
- **Test:** `restored_record_resolves_no_name_of_a_deleted_snapshot`, `unconfirmed_snapshot_list_is_neither_listed_nor_resolved`.
- **Cost:** Each opening also checks the cluster's record. After a rebuild or a promotion, snapshots open only once the volume has been readable.
