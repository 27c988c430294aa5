# A process that moved to a third gateway kept reading beside its own fence

- **Found by:** The simulator, in 4 of a million seeds.
- **Symptom:** After a takeover to a dead gateway, the process was admitted as a reader, and could not be displaced.
- **Cause:** The end of the reservation fenced its former entry after the check for fences.
- **Fix:** Every client's new entry supersedes its former ones.
- **Test:** `suspended_process_moves_to_a_third_gateway_without_a_fence`.
- **Cost:** None.
