# While etcd was full, one reset locked out a guest

- **Found by:** A model that tested the clients.
- **Symptom:** The guest could not reconnect until etcd had space.
- **Cause:** The refused swap that suspends it counted as one that could still take effect.
- **Fix:** The gateway forgets a refused swap.
- **Test:** `guest_reconnects_after_a_hangup_while_etcd_is_full`.
- **Cost:** None.
