# A loss of etcd removed snapshots' sockets, and a restore reopened detached ones

- **Found by:** Models that tested the recovery.
- **Symptom:** A backup client was disconnected, or a detached one could read again.
- **Cause:** The gateway followed its entry without checking that etcd was trusted.
- **Fix:** It ignores an untrusted etcd. Each entry names the last rebuild, and after another one the gateway's listening sockets replace the older entries.
- **Test:** `snapshot_attachment_survives_a_loss_of_etcd`, `restore_does_not_reopen_a_detached_snapshot_socket`.
- **Cost:** A gateway that restarts between the loss and the rebuild drops its snapshots' sockets. `volume attach --id` returns one.
