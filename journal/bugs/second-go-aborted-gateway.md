# A second `NBD_OPT_GO` aborted the gateway

- **Found by:** A model that tested the clients.
- **Symptom:** The option was repeated after a refusal for a deleted bitmap. A refusal at the connection limit also fenced a guest.
- **Cause:** Both refusals followed side effects: the quota charge and the admission.
- **Fix:** All checks precede the admission, and the export owns its charge.
- **Test:** `go_succeeds_after_one_that_was_refused_for_a_deleted_bitmap`.
- **Cost:** A connection counts for its volume while it waits for admission.
