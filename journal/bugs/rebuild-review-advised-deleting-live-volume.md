# Following a rebuild's review erased another, live volume

- **Found by:** A tester (a model).
- **Symptom:** The review advised deleting `vm`. etcd still had a renamed, live volume under that name, and the deletion erased its three replicas.
- **Cause:** A review shows the names after the rebuild, and its advice named no id.
- **Fix:** All such advice names `id:ID`, which `volume delete` now accepts. The deletion of a refused record also asks its replicas, and fails if they have a name that no rebuild has applied.
- **Test:** `refused_record_is_not_deleted_under_its_former_name`, `refusal_of_a_deleted_volume_names_the_forced_deletion`.
- **Cost:** None.
