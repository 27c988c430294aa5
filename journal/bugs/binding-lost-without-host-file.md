# A gateway without its file lost the bindings of snapshots with etcd

- **Found by:** A model that tested an earlier fix.
- **Symptom:** After a restart of the gateway and a later loss of etcd, one reader received two snapshots.
- **Cause:** The gateway knew its earlier connections only from a file, which needs `nbd_socket` and does not outlast the host.
- **Fix:** At its start it adopts its entries in etcd.
- **Test:** `gateway_without_its_files_adopts_the_stored_bindings`.
- **Cost:** None.
- **Later:** [The file outlasts the host](fence-lost-with-host-restart.md).
