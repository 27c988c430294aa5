# A controller that reached no node fenced a working gateway

- **Found by:** A tester (a model).
- **Symptom:** While a gateway was cut off from etcd, a fault of 4 s between the controller and the nodes gave its guests EIO.
- **Cause:** A query for heartbeats that no node answered counted as one in which no node heard the gateway.
- **Fix:** That result is `Unknown`, and starts no takeover. Unregistered nodes are asked too if no member is registered.
- **Test:** `gateway_without_etcd_keeps_its_volume_while_the_controller_reaches_no_node`.
- **Cost:** The volume of a dead gateway is taken over only once a running member answers.
