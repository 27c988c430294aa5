# After `--revoke`, the exit of a read job unfenced the source

- **Found by:** a model that tested [the new rule](../end-of-a-migration.md), which caused it.
- **Symptom:** The source was reset, and the destination wrote and left. A read job displaced the source, and `--revoke` succeeded. After the job's exit, the source's old write replaced a flushed one.
- **Cause:** The job counted as the only writer, and had the evidence of no writes. The source's fence stayed revertible.
- **Fix:** That evidence does not suffice beside a revertible fence, and the end of a permit makes every such fence final.
- **Tests:** `source_that_a_read_job_displaced_stays_fenced_after_the_permit`, `displacement_is_not_reverted_after_the_permit`.
- **Cost:** The command fails in that state. The displaced guest can be named only after the job has exited.
