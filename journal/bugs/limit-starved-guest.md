# A throttled reader starved the guest

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Under `volume limits`, a write waited until a reader ended.
- **Cause:** All connections woke together, and one kept winning.
- **Fix:** They wait for the limiter in FIFO order.
- **Test:** `throttled_reader_does_not_starve_another_connection`.
- **Cost:** None without limits.
