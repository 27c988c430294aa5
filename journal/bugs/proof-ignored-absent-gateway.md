# Old data was served while the gateway with the saved floor was down

- **Found by:** A model that reviewed the saved floors.
- **Symptom:** A gateway crashed, and every disk lost its last write. Other owners served the old block while that gateway was down, paused or without etcd, and for a second after the rebuild of a lost etcd.
- **Cause:** A proof that is not exact waited for every node, but not for the gateway.
- **Fix:** A generation names its gateway, so a rebuild finds it too. Such a proof waits until the record has that gateway's last floor, which it adds at its start, after an owner's end, and with its release or next takeover.
  `gateway remove` ends the wait for all its volumes. A member that has not restarted is an exact proof, so the loss of a rack needs no operator.
- **Rejected:** Naming the gateway only in the record, which a loss of etcd erases. Relying on the gateway's own list of volumes: a rebuilt record has no seal, so it can wait for a gateway that has forgotten the volume. An owner therefore asks through `floor-requests`.
- **Tests:** `rollback_of_every_disk_that_stored_a_write_is_detected` and the four scenarios after it. On real processes, `rollback_of_every_disk_is_refused_while_the_gateway_is_down_and_after_a_rebuild` and `gateway_that_has_forgotten_a_volume_ends_the_wait_for_its_floor`.
  In the seeds that publish floors, the oracle no longer excuses a loss that a saved floor shows. In the others, gateways answer without a floor.
- **Cost:** After a power loss of the whole cluster, a host that stays down stops its volumes until one command is run. Each generation stores one more name, and each gateway has one more watch.
- **Not fixed:** A gateway that has [lost its floor](../rollback-of-every-copy.md) answers without it.
