# A full node that has lost its log does not start

- **Found by** the simulator, in seed 500565 of the profile `space`.
- **Symptom.** The log is deleted or truncated, and another program takes its space. Recovery fails with ENOSPC.
- **Cause.** Recovery must write a whole log before the node can commit anything.
- **Not fixed.** The node starts once the space is free, and its images are untouched.
- **Test.** `space::node_without_its_log_starts_on_a_full_file_system`, an expected failure.

| option | why it was not built |
| --- | --- |
| Start without a log | Every replica is damaged then. Its resync, promotion and deletion all need a commit, so the node could only export images that are readable files anyway |
| Create a smaller log | The size is part of the disk's label. The node would keep that log for good, and a full disk may lack even the smallest |
