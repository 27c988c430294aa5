# A failed detach leaves the client of an isolated gateway served (open)

- **Found by:** A model that read the documented limits.
- **Symptom:** `volume detach` fails with "may still use", and the client continues.
- **Cause:** No message reaches the gateway. The replicas are unreachable too, or fencing them for a reader would stop the volume's writer.
- **Why it stays:** Such a gateway sees the same as in an outage of etcd, through which I/O must continue. A lease on each attachment would stop every guest in that outage. The command reports no success.
- **Test:** `client_of_an_isolated_gateway_is_not_served_after_a_failed_detach` is expected to fail.
