# A full node that has lost its log does not start

- **Found by** the simulator, in seed 500565 of the profile `space`.
- **Symptom.** The log is deleted or truncated, and another program takes its space. Recovery fails with ENOSPC.
- **Cause.** Recovery must write a whole log before the node can commit anything.
- **Fix.** Recovery creates a log of 4 MiB, which the reserve file can hold. A marker page after it, and not the label, shows that size. A later start extends the file:
  it copies the live batches to their new offsets, and one change of the length switches to them.
- **Tests.** `space::node_without_its_log_starts_on_a_full_file_system`, `space::short_log_keeps_its_writes_through_crashes_and_an_interrupted_extension`.
- **Cost.** The node checkpoints far more often until its next start with free space. A start whose live batches belong in the first 4 MiB leaves the extension to a later one.

| option | why it was not built |
| --- | --- |
| Start without a log | Every replica is damaged then. Its resync, promotion and deletion all need a commit, so the node could only export images that are readable files anyway |
| Store the smaller size in the disk's label | The node would keep that log for good |
