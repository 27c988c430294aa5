# Slow commits paused a checkpoint without end

- **Found by:** A tester (a model).
- **Symptom:** On a disk with a flush of 8 ms, beside a guest that wrote 40 blocks per second, a trim had freed nothing after 120 s.
- **Cause:** Each commit of over 5 ms renewed the checkpoint's pause. Only its lag ended the pauses, and only written bytes raise that.
- **Fix:** Time ends them too: a checkpoint yields to nothing from 30 s after a trim, or 60 s after its start.
- **Test:** `trim_frees_its_space_beside_a_light_writer_on_a_disk_with_slow_commits` and `endless_resync_does_not_stop_the_checkpoint_of_an_idle_node`.
- **Cost:** Such a checkpoint keeps one step of 256 KiB in flight at 8 MiB/s, or at the writers' rate, also while commits are slow.
