# A detach relied on the lease of a gateway that had none

- **Found by:** A tester (a model).
- **Symptom:** A gateway of 0.2.0 was cut off from etcd during the finalization of format 7. `volume detach VOLUME@SNAPSHOT` then succeeded, and its reader was still served.
- **Cause:** The command took the cluster's format as proof that every gateway holds leases. The finalization checks only registered daemons.
- **Fix:** A gateway's record shows that it has run in format 7. Without that, the detach needs the gateway's confirmation, as before the finalization.
- **Test:** `detach_relies_on_the_lease_only_of_a_gateway_that_has_run_since_the_finalization`.
- **Cost:** One more write for each gateway. `gateway evacuate` still cannot tell an isolated gateway of 0.2.0 from a dead one.
