# A displaced client resumed after a takeover

- **Found by:** A model that tested the clients.
- **Symptom:** The former guest wrote after `volume takeover`.
- **Cause:** Only the reservation held it back. A controller with the gateway's name erased that, as did a migration permit, and a takeover to the owner set none.
- **Fix:** Only a gateway consumes its reservation. Any other end fences the suspended clients.
- **Test:** `displaced_client_does_not_resume_without_a_reservation`.
- **Cost:** Such a takeover cannot be reversed.
