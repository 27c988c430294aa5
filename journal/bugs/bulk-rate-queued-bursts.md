# The rate for bulk writers queued the bursts of ordinary guests

**Found by:** a review by a model, with a trace of the case `bursty`.

**Symptom:** Without any fault or overload, the writes of busy guests waited 25 to 900 ms in the gateway.

**Cause:** One write of 256 KiB made a volume a bulk writer, and its rate fell to 16 MiB/s whenever the p99 was near the target. A small write that overlapped a waiting part also stopped all later ones.
The review showed too that a write could pass the waiting segments of a long command whose sequenced segment it overlapped, so a client could have repeated that command over it. That was not reproduced on real processes.

**Fix:** The rate applies only to a [saturated volume](../bulk-writers.md#bursts-of-ordinary-guests). A write passes every waiting request that it does not overlap, and consecutive segments count as one request.

**Test:** `reported_rate_does_not_queue_the_batches_of_a_volume_that_is_mostly_idle`, `write_passes_a_partial_one_that_waits_for_its_block`, `write_passes_the_segments_of_a_command_only_if_it_overlaps_none`.

**Cost:** A writer without a limit of its own ignores the rate for its first 200 ms. A write that passes a partial one can get a paused member ejected, which fails the partial write if that member has the only valid copy of its block.
