# A read-only owner's handover kept its connections

- **Found by:** A model that read the code.
- **Symptom:** A connection could read an unacknowledged write, and then the older data of the next owner.
- **Cause:** Whether the owner had been writable was forgotten when its release began.
- **Fix:** That flag lasts until the owner has closed.
- **Test:** `handover_closes_the_connections_of_an_owner_that_has_only_read`.
- **Cost:** None.
