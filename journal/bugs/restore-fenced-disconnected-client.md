# A restore of etcd fenced clients that had sent `NBD_CMD_DISC`

- **Found by:** a model that tested the core. Its sole writers, which reconnect and change gateways, were fenced 15 times in 7 restores.
- **Symptom:** A client that no other had displaced was refused until `volume unfence`.
- **Causes:**
  1. The rebuild fences the backup's attachments if the volume has had another owner since. That included those that had ended cleanly.
  2. A client moved to another gateway [before its former one had read the rebuild](rebuild-admits-second-writer.md).
  3. A gateway that had missed an owner fenced every cached client, although it had seen some of them disconnect.
- **Fix:** The rebuild marks the backup's unfenced entries. A gateway saves each client before it serves it, so it removes the marked entries that it does not know, unless its `state_dir` is [new](fence-of-absent-gateway-unknown.md). It adds no fence for a client that has disconnected.
- **Tests:** `restored_attachment_of_a_client_that_has_disconnected_leaves_no_fence`, `gateway_that_missed_an_owner_fences_only_interrupted_clients_after_a_rebuild`. `restored_attachment_stays_fenced_if_its_gateway_has_lost_its_state_directory` guards the fence.
- **Result:** In one run each of that load, 17 fences in 7 restores without the fix, and none in 5 with it.
- **Cost:** None known.
