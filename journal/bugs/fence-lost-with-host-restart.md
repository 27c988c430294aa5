# A restart of a gateway's host during a loss of etcd lost its fences and snapshot bindings

- **Found by:** A model that fixed [the loss of fences with etcd](fence-lost-with-etcd.md).
- **Symptom:** A displaced guest was admitted as a new client, and overwrote its successor. A reader could receive two snapshots of one name.
- **Cause:** The gateway's copy was an unsynced file beside `nbd_socket`, usually in `/run`. A TCP client outlives that file, and can connect to another gateway.
- **Fix:** The files are in `state_dir`, and are synced if they name a TCP client. Such a client is served only once it is stored. A gateway also saves the other gateways' TCP fences.
- **Rejected:** Refusing unknown TCP clients after a rebuild. A new client and a displaced one send the same bytes, so an operator would have to admit all of them, with no more evidence.
- **Tests:** `fence_survives_a_loss_of_etcd_and_of_the_former_gateways_files`, `tcp_fence_survives_a_loss_of_etcd_and_of_either_gateways_disk`,
  `snapshot_binding_survives_a_loss_of_etcd_and_a_restart_of_the_gateways_host`, `only_a_new_tcp_client_is_refused_while_the_state_directory_fails`.
- **Cost:** A TCP client waits for two syncs when it opens a volume or snapshot; the time was not measured. A gateway with a full or failed disk refuses new TCP clients.
  A gateway watches a volume for as long as that has a TCP fence.
- **Open:** A fence is unknown while every gateway that saved it is down or has lost its disk. That needs the clients on the replicas, and so a write quorum for each attachment and detach.
  `tcp_fence_survives_a_loss_of_etcd_and_of_both_gateways_disks` is expected to fail.
