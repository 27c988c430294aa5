# A loss of etcd reverted a successful resize

- **Found by** a model that tested the operator's tools.
- **Symptom.** `volume resize` exited with 0 while all of the volume's nodes were down. After a loss of etcd, the rebuild restored the former size.
- **Cause.** The command did not check that a replica had stored the size.
- **Fix.** It queries the replicas until `min_write_replicas` have stored it, or fails after 10 s. A node answers a query only when its log is durable.
- **Test.** `volumes::growth_succeeds_only_once_it_survives_a_loss_of_etcd`. `growth_survives_a_crash_before_and_after_the_replicas_learn_of_it` required success with three paused nodes, and now requires the failure.
- **Cost.** The command fails on a volume that has too few replicas for a write, although the record has grown.
