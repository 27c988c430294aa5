# A rebuild reverted the detach of a stopped gateway's guest

- **Found by:** A model that tested the clients.
- **Symptom:** After `volume detach`, a loss of etcd and the gateway's start, the guest wrote again.
- **Cause:** The detach of a volume without an owner changed only etcd. The replicas showed no later owner, so the gateway restored its saved client.
- **Fix:** The controller takes such a volume over once, which raises the replicas' epoch.
- **Test:** `rebuild_does_not_revert_the_detach_of_a_stopped_gateways_guest`.
  A model that tested this fix found the same mistake in `volume takeover`: `rebuild_does_not_revert_a_takeover_from_a_stopped_gateway`.
- **Cost:** One takeover. A detach that reached no replica needed [another fix](offline-detach-reverted.md).
