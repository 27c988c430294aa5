# A pause waited for the I/O timeout once for each queue

- **Found by:** A tester (a model).
- **Symptom:** With an unavailable volume and 8 queues, a pause took 8 times `io_timeout`. A waiting write also made a reload fail, and then blocked the guest's reads.
- **Cause:** Each stop waited for all requests at the export, and the other queues submitted more between two stops.
- **Fix:** A stop waits for 2 s and a reload for 0.4 s, and then withdraws the requests, as a disconnection does. They stay unanswered in the ring. The other queues' requests are delayed after a stop.
- **Test:** `waiting_writes_block_no_read_pause_or_reload`.
- **Cost:** A write that is slower than that during a pause or a reload is repeated.
