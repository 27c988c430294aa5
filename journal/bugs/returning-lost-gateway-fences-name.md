# A gateway that returned after `--lost-gateway` fenced a restarted guest's name

- **Found by:** a model that tested the clients.
- **Symptom:** The guest was restarted with its former client name on another gateway. It kept running, but its next start was refused.
- **Cause:** The returning gateway restored its saved entry as a fence, which covers the name everywhere.
- **Fix:** If that name is attached, an unfenced saved entry counts as the client's former one, as after any move. Only a different address is fenced. A saved fence returns unchanged.
- **Test:** `lost_gateway_that_returns_does_not_fence_the_name_of_a_restarted_guest`.
- **Limit:** A name that is not attached at that time is fenced, because nothing shows that its client was stopped.
