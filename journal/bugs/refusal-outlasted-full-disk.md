# A write failed with ENOSPC after the disk had space again

- **Found by** the simulator, with seed 517002337 of `space --snapshots`.
- **Symptom.** A write that started 2 ms after another program had freed the file system was refused.
- **Cause.** A checkpoint that finds the disk full shrinks the reserve file, which must then not grow until that checkpoint ends. A reservation took that for a lack of space. It waited only for checkpoints with charges.
- **Fix.** It waits for that checkpoint, and measures again.
- **Test.** `space::write_is_not_refused_after_the_full_disk_of_a_running_checkpoint_has_space_again`. The seed no longer reaches this state.
- **Cost.** None for a disk that stays full, since its measurement shows no room.
