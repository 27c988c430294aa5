# Concurrent `volume limits` commands reverted each other

- **Found by:** A model that tested the operator's tools.
- **Symptom:** `--iops` and `--bandwidth` in two concurrent commands both succeeded, but one limit kept its former value.
- **Cause:** The CLI read both limits, changed one, and wrote both.
- **Fix:** The request names the limit to keep, and the controller applies it within its compare-and-swap.
- **Test:** `concurrent_changes_of_different_limits_both_take_effect`.
- **Cost:** None. A request without the new fields still replaces both limits.
