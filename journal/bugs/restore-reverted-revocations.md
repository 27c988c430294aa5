# A restore of etcd brought back revoked permits and a detached socket

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After a restore and `cluster rebuild --restored`, a volume was shared again, had its migration permit again, or had the socket that `volume detach` had ended. Two clients wrote.
- **Cause:** Those commands leave no trace on the replicas, so the rebuild took the restored record for current.
- **Fix:** The rebuild removes both permits and all sockets from a restored record, as if etcd had been lost, and names the volume. A running gateway restores those that it still has.
  Raising the epoch for each command was rejected, because that would interrupt the volume's other clients.
- **Test:** `restore_does_not_revert_a_detach_or_a_revoked_permit`.
- **Cost:** The socket of a gateway that was stopped needs `volume attach --id`. A volume without a client on a running gateway needs its permits again.
