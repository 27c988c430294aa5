# Under overload, a read waited long for a silent node

- **Found by:** A tester (a model).
- **Symptom:** Reads that had been sent to a hung node waited 12 s, although it was ejected after 1 s.
- **Cause:** The timeout for a second attempt took the peers' tolerated lag, also for a node that answered no ping.
- **Fix:** A silent node gets only its base timeout.
- **Test:** `read_leaves_a_silent_node_although_overload_tolerates_a_longer_lag`.
- **Cost:** None.
