# Takeovers on a slow link repeated their load without progress

- **Found by:** A model that tested the core on real processes.
- **Symptom:** A gateway crashed with full windows. At 15 Mbit/s, none of its 30 volumes became writable again.
- **Cause:** Each load of up to 2 MiB of retained writes had 2 s. An abandoned reply still used the link, and the next attempt requested everything again.
- **Fix:** Each expiry multiplies that takeover's timeout by four, up to 128 s.
- **Test:** `takeover_finishes_although_each_load_of_retained_writes_is_slow`.
- **Cost:** A second member that goes silent during a load delays the takeover by 8 s instead of 2 s.
- **Second cause:** On real processes, only 1 of the 30 volumes became writable with that change, in one run. A gateway refuses a client after 10 s and releases its volume, and the next owner requests everything again.
  A release now waits for a running load, for 128 s or the end of that attempt, unless another gateway asks for the volume. That was tested only in the simulator:
  `successive_takeovers_finish_although_each_load_of_retained_writes_is_slow`.
