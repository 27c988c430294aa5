# A hung `state_dir` could occupy every blocking thread

- **Found by:** a model that read the code. It was reproduced in a unit test, not on real processes.
- **Symptom:** No blocking task runs, and the gateway needs one to identify a Unix client.
- **Cause:** Each volume's file took one of the runtime's threads for as long as its write hung.
- **Fix:** At most 64 writes to a directory run at a time.
- **Test:** `hung_writes_do_not_exhaust_the_blocking_pool`.
- **Cost:** Further writes wait.
