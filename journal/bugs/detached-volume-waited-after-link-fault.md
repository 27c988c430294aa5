# A detached volume stayed degraded for minutes after a link fault

- **Found by:** A tester (a model).
- **Symptom:** 120 s after the fault had ended, no resync had started.
- **Cause:** The controller's retries back off to 5 min, and a node that had kept its registration changed none of their inputs.
- **Fix:** The result of the pings is such an input.
- **Test:** `return_of_a_silent_node_ends_the_backoff`.
- **Cost:** None.
