# Finished TCP read jobs filled the attachment table

- **Found by:** A model that tested an earlier fix.
- **Symptom:** After 127 jobs that closed without `NBD_CMD_DISC`, the guest could not restart.
- **Cause:** Such a close had begun to suspend a named reader, and nothing ends that entry.
- **Fix:** A TCP reader's close ends its attachment again. Only a timeout suspends it.
- **Test:** `killed_read_job_leaves_no_entry`.
- **Cost:** A reader whose proxy resets its connection is not fenced by a later deletion.
- **Later:** [That cost was wrong data](reset-reader-lost-its-entry.md), so a separate bound replaced this fix.
