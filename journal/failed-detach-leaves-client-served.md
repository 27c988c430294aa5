# A failed detach left the client of an isolated gateway served

- **Found by:** A model that read the documented limits.
- **Symptom:** `volume detach` failed with "may still use", and the client continued.
- **Cause:** A gateway learned of a detach only from etcd. Fencing the replicas for a reader would stop the volume's writer.
- **Fix:** Before the command fails, the controller sends the ended attachments to the volume's nodes, which relay them to the owner. It closes their connections and refuses new ones. The command still fails, because the gateway does not store that notice.
- **Test:** `client_of_an_isolated_gateway_is_not_served_after_a_failed_detach`. Another test asserted that the reader continues, and lost that assertion.
- **Cost:** Three message variants, and up to 2 s more for a command that fails.
- **Still open:** The client continues if no message reaches the gateway or its nodes, because the controller crashes or is partitioned from them. No fix exists: the gateway sees the same as in an outage of etcd, through which I/O must continue.
  A lease on each attachment would stop every guest in that outage. `client_of_an_isolated_gateway_is_not_served_after_an_interrupted_detach` is expected to fail.
  A snapshot's reader has no owner, so its failed detach is not relayed.
