# The detach of a snapshot succeeded while its client kept reading

- **Found by:** A model that tested the clients.
- **Symptom:** A gateway that was cut off from etcd served the socket after exit status 0.
- **Cause:** The command only edited etcd.
- **Fix:** It fences the entry, and waits until the gateway has closed the connections and deleted it.
- **Test:** `detach_of_a_snapshot_fails_until_its_gateway_confirms_it`.
- **Cost:** The command fails while the gateway is down. The attachment ends nevertheless.
