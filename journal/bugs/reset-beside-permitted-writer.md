# One reset fenced a guest during a migration or on a shared volume

- **Found by:** A model that tested the clients.
- **Symptom:** The running guest was refused, although no client had attached since the reset.
- **Cause:** Any active writer or other gateway's client counted as the successor of a suspended client.
- **Fix:** Only a client that could not be active beside it does. The end of the permit fences it.
- **Test:** `writer_resumes_beside_a_permitted_writer_until_that_permit_ends`.
- **Cost:** See [the regression](revoke-left-suspended-source.md) that this caused.
