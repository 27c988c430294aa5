# A second loss of etcd renamed a volume

- **Found by:** A model that read the rebuild.
- **Symptom:** A rebuild had left `vm` and `vm.ID`. After another loss of etcd, `vm` got its id appended too. By reading, had `vm` been deleted, `vm.ID` would have taken its name.
- **Cause:** A replica kept the name that the volume had when the replica was created.
- **Fix:** A new owner's fence also stores the record's name, and a rebuild uses that of the replica with the latest fence.
- **Test:** `second_loss_of_etcd_keeps_the_names_from_the_first_rebuild`.
- **Cost:** One more kind of log entry in disk format 3.
