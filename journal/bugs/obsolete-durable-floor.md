# An obsolete durable floor replaces a valid one

- **Found by:** A model that tested the saved floors.
- **Symptom:** A gateway crashed within a second of its first write after a promotion, and every disk lost that write. Old data was served.
- **Cause:** `SavedFloors::open` kept the higher sequence, although a promotion lowers sequences.
- **Fix:** Each entry has a version, which continues above those of both files, and the higher one wins. Always preferring the runtime file would lose evidence where that file outlasts a power loss.
- **Test:** `later_entry_outlasts_one_from_before_a_promotion_in_either_file`.
- **Cost:** With the volume's name, an entry has 128 bytes instead of 64. No release has written the former layout.
