# `detach` and `delete` trusted the empty client list of a rebuilt or refused volume

- **Found by:** A model that tested the clients.
- **Symptom:** They exited with 0 while a guest kept writing, or deleted a volume under a guest whose gateway was paused.
- **Cause:** The record named neither the client nor its owner, so nothing was revoked.
- **Fix:** The clients of a refused volume cannot be changed. `detach` and `delete` fence the unknown owner at the replicas. A plain `delete` is refused while a gateway could restore clients, and a promotion keeps it from restoring them.
- **Test:** `guest_of_a_refused_volume_cannot_be_detached_and_is_fenced_by_its_deletion`, `returning_gateway_does_not_revert_a_detach_after_the_rebuild`, `guest_of_a_stopped_gateway_is_attached_again_if_no_owner_came_between`.
- **Cost:** After a rebuild, the deletion of an unused volume needs `volume detach` or `--force`.
