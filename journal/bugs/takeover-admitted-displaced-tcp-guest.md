# The gateway of a takeover admitted the displaced TCP guest

- **Found by:** a model that tested the clients.
- **Symptom:** The guest was listed as fenced, wrote through the new gateway, and left its successor a read-only export.
- **Cause:** A takeover only suspends, so that it can be reversed, and every suspended client could move.
- **Fix:** A TCP client that a reservation has suspended cannot move. `volume unfence` removes its entry. A process can still move between two gateways of its host, which takes a different socket path.
- **Test:** `tcp_guest_that_a_takeover_displaced_is_refused_by_the_new_gateway_until_an_unfence`.
- **Cost:** The successor needs its own client name, or `volume unfence`.
