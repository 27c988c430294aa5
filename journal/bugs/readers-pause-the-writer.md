# Readers that came and went raised the writer's p99

- **Found by:** A tester (a model).
- **Symptom:** Each attach and each detach of a reader paused the writer of a healthy volume.
- **Cause:** Explicit readers were in the list of attachments, which only a takeover changes.
- **Fix:** From format 7 on, [the running owner stores them with the settings](../readers-without-a-takeover.md).
- **Test:** `readers_come_and_go_without_a_takeover`, the other tests of `attachments_readers`, and `replica_refuses_a_record_that_has_lost_the_end_of_an_unlisted_reader`.
- **Cost:** A reader's detach has more writes to etcd. Before format 7, and for a reader from before the last change of the list, the pause remains.
