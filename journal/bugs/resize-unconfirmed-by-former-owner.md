# A former owner gave a new connection the old size

- **Found by** a model that tested the cluster, as a lead.
- **Symptom.** During a migration, the source's gateway was cut off from etcd and the nodes, and the target's took over. `volume resize` succeeded, and a new connection at the source got the former size.
- **Cause.** Only the recorded owner had to confirm the size. An idle, partitioned gateway does not learn that it was fenced, and accepts attached clients from its cached record.
- **Fix.** Every gateway with an unfenced attachment must confirm the size. Closing such connections afterwards was rejected, because the kernel's client does not reconnect.
- **Test.** `attachments_detach::resize_fails_while_a_partitioned_former_owner_can_accept_connections`.
- **Cost.** While a gateway with an attachment is down, the volume grows but the command fails. `volume detach` ends that.
