# A failed detach left the client of an isolated gateway served

- **Found by:** A model that read the documented limits.
- **Symptom:** `volume detach` failed with "may still use", and the client continued.
- **Cause:** A gateway learned of a detach only from etcd. Fencing the replicas for a reader would stop the volume's writer.
- **Fix:** Before the command fails, the controller sends the ended attachments to the volume's nodes, which relay them to the owner. It closes their connections and refuses new ones. The command still fails, because the gateway does not store that notice.
- **Test:** `client_of_an_isolated_gateway_is_not_served_after_a_failed_detach`. Another test asserted that the reader continues, and lost that assertion.
- **Cost:** Three message variants, and up to 2 s more for a command that fails.
- **Second fix:** Only the command sent the notice, once, so a crash of its controller or an outage of the nodes lost it. Every controller now repeats it every 2 s until the owner confirms.
  `restarted_controller_completes_the_interrupted_detach_of_an_isolated_gateways_client` shows the crash. A partition of the controller from the nodes is untested.
- **Still open:** The client continues while no controller runs and reaches a node of the volume. No fix exists: the gateway sees the same as in an outage of etcd, through which I/O must continue.
  A lease on each attachment would stop every guest in that outage. `client_of_an_isolated_gateway_is_served_until_an_interrupted_detach_is_repeated` tests that rule.
- **Snapshots, [fixed later](evacuated-snapshot-reader-served.md):** Their readers have no owner's session, so a node cannot send them the notice. A fix needs a new message, and was not attempted. The command fails, and says that the client may still read.
  `snapshot_reader_of_a_failed_detach_is_served_until_its_gateway_reaches_etcd` tests that rule.
