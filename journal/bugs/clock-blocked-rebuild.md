# A wrong clock blocked later rebuilds

- **Found by:** A model that followed the open leads.
- **Symptom:** After one rebuild with a clock that was a day ahead, each later one ended with the cluster marked as outdated again.
- **Cause:** `rebuilt_at_ms` came from the clock and the lost record, but nodes compare it with the value in their witness files.
- **Fix:** It is a logical clock. A process that knows a higher value than the cluster record stores it in `lost-rebuild`, and a rebuild exceeds that.
- **Test:** `rebuild_supersedes_one_whose_clock_was_ahead`.
- **Cost:** If only an absent node knows the value, its return needs one more rebuild.
