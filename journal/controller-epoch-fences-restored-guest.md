# After a loss of etcd, a gateway that missed the controller's ownership fences its guest (open)

- **Found by:** a model that looked for the cause of a test's client being fenced once in 24 runs.
- **Symptom:** The controller scrubs or repairs a volume while its gateway is down, and etcd is then lost. After the rebuild the only guest needs `volume unfence`.
- **Cause:** The controller also raises the epoch to make a detach outlast a loss of etcd, and the replicas do not store why it did.
- **Possible fix, not attempted:** Replicas store the last epoch that ended or displaced a client.
- **Test (expected failure):** `guest_of_a_stopped_gateway_is_attached_again_if_only_the_controller_came_between`.
- **Unconfirmed:** By reading, `saved_floor_outlasts_a_loss_of_etcd_and_a_rebuild` has this race if etcd stops before the gateway has read the controller's epoch, so it detaches its client first.
  Without that detach it passed 120 runs at the commit that added it, and 198 after [the other fixes](restore-fenced-disconnected-client.md).
