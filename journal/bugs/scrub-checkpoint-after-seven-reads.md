# A short ownership recorded no progress of a scrub

- **Found by:** A model that tested the operator's tools.
- **Symptom:** At a resync rate of 1 MiB/s, a drain never finished if the volume's client reconnected every second.
- **Cause:** Each owner started seven verifications of 256 KiB, and its [first checkpoint](owner-change-restarted-scrub.md) waited for all of them.
- **Fix:** An owner starts with one verification, and doubles that limit at each checkpoint.
- **Test:** `drain_finishes_although_a_client_reconnects_every_second`.
- **Cost:** By calculation, a scrub reaches its full concurrency after 0.7 s. An ownership must still outlast one verification.
