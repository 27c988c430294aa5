# A deep queue on a clone stalled its shard

- **Found by:** A tester (a model).
- **Symptom:** With 4,096 trims in flight on a clone, other volumes' writes took up to 13 s.
- **Cause:** Each pass of the layer polled every request, and each poll searched the others.
- **Fix:** The layer admits 128 requests, and queues the rest in order. A request that is older than 250 ms frees its slot, up to 1,024 in all, so reads that wait for the parent do not block the others.
- **Test:** `deep_queue_runs_a_bounded_number_of_requests_and_keeps_their_order`, `write_passes_hundreds_of_reads_that_wait_for_the_parent`.
- **Cost:** Behind 1,024 requests that wait for the parent, a clone's other requests wait too.
