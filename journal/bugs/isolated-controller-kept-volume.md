# A controller without etcd kept its volumes

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Its successor never finished the repair of a detached volume.
- **Cause:** The successor waited while nodes heard the owner's heartbeats, which protects a gateway's guest.
- **Fix:** Heartbeats count only for gateways.
- **Test:** `move_is_finished_by_the_successor_of_a_controller_that_lost_only_etcd`.
- **Cost:** None.
