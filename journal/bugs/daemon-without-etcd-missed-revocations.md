# A daemon without etcd missed revocations

- **Found by:** A review by a model.
- **Symptom:** A gateway that was cut off from etcd kept serving a revoked client. After a loss of etcd, a controller accepted revoked tokens until a node ran.
- **Cause:** Only etcd distributed the list, and only nodes saved it.
- **Fix:** A node's reply lets its gateway or controller compare the two lists, at most every 2 s, and the longer one is sent. Sending the list on every link would cost 270,000 copies in a full fleet. Controllers save it too.
- **Test:** `gateway_without_etcd_learns_of_a_revocation_from_a_node`, `node_without_etcd_learns_of_a_revocation_from_a_gateway`, `controller_alone_keeps_a_revocation_through_a_loss_of_etcd`.
- **Cost:** One message of format 7. A revoked client of such a gateway is served for up to 3 s more.
