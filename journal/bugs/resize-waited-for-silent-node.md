# One silent node made a resize fail

- **Found by:** A model that tested the core.
- **Symptom:** With one node paused, 10 of 222 resizes failed after 10 s with "only 0 of the required 2 replicas".
- **Cause:** The first queries preceded the owner's request, and were repeated only after the silent node's query had timed out.
- **Fix:** The other nodes are queried again meanwhile.
- **Test:** `silent_node_delays_no_confirmation_of_a_resize`.
- **Cost:** None.
