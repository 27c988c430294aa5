# Block status omitted a failed dirty bitmap

- **Found by:** A model that tested the clients.
- **Symptom:** A backup client saw success and no changed block.
- **Cause:** A context that succeeded last ended the reply without the earlier error.
- **Fix:** The last result sends the error.
- **Test:** `block_status_fails_if_any_context_fails`.
- **Cost:** None.
