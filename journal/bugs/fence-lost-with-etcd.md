# A displaced guest overwrote its successor after a loss of etcd

- **Found by:** A model that checked recorded histories.
- **Symptom:** Its gateway was stopped during the loss, and admitted it as a new client.
- **Cause:** Fences existed only in etcd and in running gateways.
- **Fix:** A gateway saves its clients in a file before it serves them. After a rebuild it adds them to the record, as fences unless no owner came between.
- **Test:** `fence_survives_a_loss_of_etcd_while_the_former_gateway_is_down`.
- **Cost:** One unsynced write of a file for each change of a volume's clients or generation.
- **Later:** [A restart of the host removed that file](fence-lost-with-host-restart.md).
