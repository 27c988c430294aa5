# A clean stop did not copy the last floors to `state_dir`

- **Found by:** A model that tested the core, by reading.
- **Symptom:** An orderly reboot lost the floors of the last second, as a power loss does. That matters for a volume whose release did not reach etcd.
- **Cause:** Only a periodic task made the copy, and the shutdown ended it first.
- **Fix:** The gateway makes one more copy after its volumes have closed.
- **Test:** `clean_stop_copies_the_last_floor_to_the_state_dir`.
- **Cost:** A stop waits up to 5 s for that disk.
