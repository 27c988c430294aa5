# Reads of a snapshot timed out in turn

- **Found by:** A tester (a model).
- **Symptom:** With all nodes down, each 32 reads of a snapshot waited for a full timeout after the previous 32. In the opposite direction, a clone's snapshot gave up on an absent parent after 3 s.
- **Cause:** The timeout began after the wait for one of the reader's permits. The parent's reader applied the short timeout of a copy.
- **Fix:** The wait counts while no query succeeds, and a query whose time is over fails with the running ones. A snapshot's reader repeats a query of its parent until its own timeout.
- **Test:** `all_reads_of_an_unreachable_snapshot_fail_and_not_only_the_running_ones`, `snapshot_of_a_clone_waits_for_its_parent_as_long_as_for_its_own_nodes`.
- **Cost:** None.
