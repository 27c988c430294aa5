# One reader received two snapshots of one name after a loss of etcd

- **Found by:** A model that reviewed the code.
- **Symptom:** A reader that reconnected continued on a later snapshot.
- **Cause:** Its binding was only in etcd.
- **Fix:** The gateway keeps its connections' bindings in a file beside its sockets, and stores them again after a rebuild, before it admits any reader.
- **Test:** `reader_does_not_reach_a_recreated_snapshot_after_a_loss_of_etcd`, and the same with a stopped gateway.
- **Cost:** A snapshot cannot be opened by name until etcd is rebuilt.
