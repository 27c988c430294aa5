# A stale probe answer makes `--revoke` keep the source

**Finder.** A model that tested the clients, with qemu-io (2 of 2 runs).

**Symptom.** Under a migration permit, the source's connection is reset with an unacknowledged write.
The destination writes that block, flushes and exits. A named read job on the source's gateway exits
while `volume migration --revoke` waits for the probe answer of a stopped gateway. The command exits
with 0 and keeps the source, whose resent write overwrites the flushed one.

**Cause.** A probe answer is stored per gateway, not per attachment. The gateway answers `NoWrites`
for the job. The job's exit suspends the source again and empties `list_displaced_ids()`, so
`check_kept_writers` applies the job's answer to the source.

**Fix.** [`NoWrites` is no evidence any more](../end-of-a-migration.md). `LastWriter` had the same defect: a rival could write and
leave between the answer and the command's swap. So each change of the writers or their states repeats that probe, and an active
writer on another gateway refuses the command.

**Tests.** `probe_answer_of_an_exited_read_job_does_not_keep_the_source`, `last_writer_answer_does_not_outlast_a_change_of_the_writers`.
