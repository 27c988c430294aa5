# A snapshot's reader was served after a successful evacuation

- **Found by:** A review by a model. A tester (a model) reproduced it on real processes.
- **Symptom:** A gateway that was cut off from etcd kept serving a snapshot's attachment after `gateway evacuate` had succeeded.
- **Cause:** The command took an expired registration for a dead gateway, and only etcd stored the attachment.
- **Fix:** The reader holds a [lease](../snapshot-attachment-lease.md) that etcd or the members renew, and the command ends both.
- **Test:** `reader_of_an_unregistered_gateway_is_served_until_the_evacuation`, `reader_of_a_gateway_without_etcd_is_not_served_after_a_detach`.
- **Cost:** An active connection reads one checksum a second from each member. Without the gateway's confirmation, the command takes the volume over, needs it writable, and waits 1.25 s.
- **Still open:** Only etcd stores the evacuation. A gateway that stays isolated until etcd has been lost and rebuilt stores the attachment again, and serves it.
  `evacuated_attachment_is_not_served_if_its_gateway_returns_after_a_rebuild` is an expected failure.
