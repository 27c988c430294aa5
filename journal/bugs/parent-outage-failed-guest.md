# An outage of a clone's parent gave a vhost-user guest EIO

- **Found by:** A tester (a model).
- **Symptom:** With the parent's nodes down for longer than `io_timeout`, 12 of 24 requests failed.
- **Cause:** The device listed three temporary errors, and failed every other. The parent's outage was a later addition.
- **Fix:** `is_error_temporary` classifies every error in one exhaustive match.
- **Test:** `outage_of_a_clones_parent_delays_a_request_and_its_loss_fails_it`.
- **Cost:** None.
