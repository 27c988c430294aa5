# After a loss of etcd, a gateway that missed the controller's ownership fenced its guest

- **Found by:** a model that looked for the cause of a test's client being fenced once in 24 runs.
- **Symptom:** The controller scrubs or repairs a volume while its gateway is down, and etcd is then lost. After the rebuild the only guest needs `volume unfence`.
- **Cause:** The controller also raises the epoch to make a detach outlast a loss of etcd, and the replicas do not store why it did.
- **Fix:** A controller's generation has `keeps_clients` if its record has no unsaved or pending revocation, reservation or migration permit. A gateway that knows the parent of such generations restores its clients.
  For a takeover without a generation, the restored record shows the same. That case also ended a running gateway's socket, in one run of `running_gateway_restores_the_idle_socket_that_a_rebuild_has_removed`.
- **Open:** If etcd is lost between the controller's fence and its first generation, nothing shows that owner's purpose, and the clients are fenced.
  `controllers_takeover_without_a_generation_keeps_the_clients_after_a_loss_of_etcd` is expected to fail.
- **Tests:** `guest_of_a_stopped_gateway_is_attached_again_if_only_the_controller_came_between`, `controllers_takeover_without_a_generation_keeps_the_clients_unless_one_was_detached`.
  `scrub_after_the_detach_of_a_stopped_gateways_guest_does_not_let_a_rebuild_revert_it` guards the detach.
- **Unconfirmed:** By reading, `saved_floor_outlasts_a_loss_of_etcd_and_a_rebuild` has this race if etcd stops before the gateway has read the controller's epoch, so it detaches its client first.
  Without that detach it passed 120 runs at the commit that added it, and 198 after [the other fixes](restore-fenced-disconnected-client.md).
