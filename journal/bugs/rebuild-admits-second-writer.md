# Just after a rebuild, a new client displaced a connected guest

- **Found by:** a model that tested the core.
- **Symptom:** A client that retried through another gateway was admitted within 0.3 s after `cluster rebuild`, and the running guest was fenced. The two never wrote at once.
- **Cause:** The rebuilt record has no attachment until the guest's gateway has read it, and admission did not wait for that.
- **Fix:** The rebuild writes an entry for each gateway. The gateway narrows it to the volumes whose clients it has not restored, and then deletes it. A new client waits for each entry that covers its volume.
  A volume that only a repeated rebuild accepts stays listed until then, so it needs no second mechanism and blocks no other volume.
- **Rejected:** A list of gateways in each volume's record. Every gateway would have to write every record.
- **Tests:** `rebuilt_volume_admits_no_new_client_before_a_registered_gateway_has_read_it`, `new_client_does_not_displace_a_guest_whose_gateway_has_not_read_the_rebuild`.
- **Cost:** One watch for each gateway. While any gateway is awaited, each new connection needs two more reads, and while one is down, a rebuilt volume's first Unix client waits 3 s.
