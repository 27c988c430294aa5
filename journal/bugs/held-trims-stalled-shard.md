# Queued trims of a volume with a snapshot stalled its shard

- **Found by:** A tester (a model).
- **Symptom:** With 24,576 trims of 2 MiB in flight, another volume's median write took over 200 ms.
- **Cause:** Long writes were exempt from the bound on a pass, and each step of one restarted the timeout of all.
- **Fix:** A pass visits at most 256 held writes. A longer queue has its timeouts restarted every 100 ms.
- **Test:** `pass_visits_a_bounded_number_of_long_writes`.
- **Cost:** A short write waits behind more than 256 long or retried ones of its own volume.
