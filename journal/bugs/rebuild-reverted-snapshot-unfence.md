# A rebuild reverted `snapshot unfence`

- **Found by:** A model that tested the clients.
- **Symptom:** An unfenced backup host was refused again.
- **Cause:** A gateway with only TCP bindings never read them again, so it restored the removed one.
- **Fix:** It watches the entries while it has an interrupted connection.
- **Test:** `rebuild_does_not_revert_the_unfence_of_a_snapshot`.
- **Cost:** One watch, and a listing after each hangup or unfence, at most every 50 ms. An unfence that etcd loses before the gateway has read it must be repeated.
- **Open:** That includes the unfence of a stopped gateway's reader. Only the lost etcd knew of it, so the remaining state equals that without the command, in which the binding must return. No fix was attempted, and `rebuild_does_not_revert_the_unfence_of_a_stopped_gateways_snapshot_reader` is expected to fail.
