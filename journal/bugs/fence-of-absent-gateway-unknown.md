# After a loss of etcd, a fenced TCP client was admitted while its gateway was down

- **Found by:** a model that tested the clients.
- **Symptom:** A displaced guest wrote through another gateway, or through its own after that had lost its disk. A snapshot's reader reached a later snapshot in the same way.
- **Cause:** Only gateways save fences and bindings, and a missing one was taken as proof that the client is new.
- **Fix:** Nodes save the gateways' names, so the rebuild [awaits](rebuild-admits-second-writer.md) stopped ones too. New TCP clients are refused until each has reported, or `--lost-gateway` gives it up.
  A marker file distinguishes a `state_dir` without clients from a replaced one. A gateway writes it only while etcd is trusted and does not expect its former directory.
- **Rejected:** Refusing the rebuild, as for an absent node. That would also stop Unix clients, which cannot reach another host's gateway.
- **Tests:** `fence_of_a_stopped_gateway_holds_on_another_after_a_loss_of_etcd`, `snapshot_binding_of_a_stopped_gateway_holds_on_another_until_that_gateway_is_given_up`, `gateway_whose_state_directory_returns_is_awaited_for_the_volumes_in_it`, `tcp_fence_survives_a_loss_of_etcd_and_of_both_gateways_disks`.
- **Cost:** With TCP clients, each rebuild needs `--lost-gateway` for every retired gateway.
- **Unix clients:** See [their fix](unix-fence-of-absent-gateway-unknown.md).
  Refusing Unix clients too would keep every host from starting a guest until the last gateway has returned. `unix_fence_of_a_stopped_gateway_holds_on_a_second_gateway_of_its_host` is expected to fail.
