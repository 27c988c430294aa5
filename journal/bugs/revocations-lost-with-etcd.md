# A loss of etcd undid every revocation

- **Found by** a model that stressed the API.
- **Symptom.** After every process had stopped and etcd was lost, a revoked token deleted a volume. A node that started during an outage of etcd accepted revoked certificates.
- **Cause.** The list existed only in etcd and in memory.
- **Fix.** Each node saves the signed list in its data directory, loads it before it listens, and writes it back to etcd before it registers. A rebuild needs registered nodes, so no volume is served before the list has returned.
- **Test.** `rotation::revocation_survives_a_loss_of_etcd_and_of_every_process`.
- **Cost.** One file per node. A controller that starts before every node, on a restored etcd, still has the restored list until the first node runs.
