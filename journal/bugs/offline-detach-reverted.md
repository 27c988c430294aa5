# A loss of etcd reverted a detach that reached no replica

- **Found by:** A model that fixed the detach of a stopped gateway's guest.
- **Symptom:** With the gateway and all nodes stopped, `volume detach` exits with 0. After a loss of etcd and a rebuild, the guest writes again.
- **Cause:** The detach is only in etcd. The replicas show no later owner, so the gateway restores its saved client.
- **Also found:** by a model that tested the clients, with a full `state_dir`, and with a migration's source whose stopped gateway had saved the destination's epoch.
- **Fix:** The record lists every attachment that a command ends, until its gateway has saved the end or the replicas have a later epoch. The command waits for the gateway,
  then takes the volume over, and fails if neither works. A repeated command finds the same list.
- **Tests:** `rebuild_does_not_revert_a_detach_that_reached_no_replica`, `repeated_detach_fails_until_a_replica_or_the_gateway_has_stored_it`,
  `unsaved_detach_beside_a_reader_survives_a_rebuild`, `rebuild_does_not_restore_the_active_source_of_a_stopped_gateway`.
- **Cost:** One more swap for each such command, or a takeover if the gateway cannot confirm. The detach of a reader beside a writer fails while its gateway cannot save the fence.
