# A read-only volume's waiting writes blocked a guest's reads

- **Found by:** A tester (a model).
- **Symptom:** Beside 32 MiB of waiting writes, reads of another queue waited for their timeout.
- **Cause:** All requests of a device passed through one memory window in order.
- **Fix:** Reads and writes have a window each.
- **Test:** `waiting_writes_block_no_read_pause_or_reload`.
- **Cost:** A device can hold two windows, within its volume's share of the pool.
