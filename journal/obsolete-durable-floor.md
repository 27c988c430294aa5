# An obsolete durable floor replaces a valid one

- **Found by:** A model that tested the saved floors.
- **Symptom:** A gateway crashed within a second of its first write after a promotion, and every disk lost that write. Old data was served.
- **Cause:** `SavedFloors::open` keeps the higher sequence, although a promotion lowers sequences.
- **Fix:** None; the bug is open. Always preferring the runtime file would lose evidence where that file outlasts a power loss.
- **Test:** `runtime_entry_outlasts_a_durable_entry_from_before_a_promotion` is expected to fail.
