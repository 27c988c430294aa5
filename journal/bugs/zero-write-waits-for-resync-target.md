# A preallocating zero write waited for a slow resync target

- **Found by:** A tester (a model).
- **Symptom:** Beside a returning node with a disk of 3 MiB/s, a `NO_HOLE` zero write and all writes behind it waited for up to 28 s.
- **Cause:** The target's `Reserve` queued behind its backlog. Its answer became optional only after a time without progress, which each of the node's notices restarted.
- **Fix:** Once enough followers have granted the space, a target that is not low on space is not awaited. It reserves the preallocation itself.
- **Test:** `preallocation_does_not_wait_for_the_reservation_of_a_target_with_space`.
- **Cost:** None.
