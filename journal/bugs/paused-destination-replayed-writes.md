# An abandoned migration's destination replayed old writes

- **Found by:** A tester (a model).
- **Symptom:** After a restart of the destination's gateway, blocks that the guest had overwritten and flushed at the source were old again.
- **Cause:** QEMU starts a paused guest's queues when it reconnects. One guard held only a front end that logs, and the other only a gateway that had written. A destination is neither.
- **Fix:** The device reports whether its guest is known to run, and the request table alone decides. See [repeated writes](../repeated-writes.md).
- **Test:** `abandoned_destination_repeats_no_write_even_after_the_detach_of_the_source`, `no_schedule_replays_or_fails_a_write`.
- **Cost:** A guest that begins to run at its destination after a restart of that gateway has its unanswered writes executed only after its next request, or a suspend and resume.
