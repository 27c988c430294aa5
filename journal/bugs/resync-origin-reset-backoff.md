# The controller acquired a volume without a pause, and never added its third replica

**Found by** the simulator, in seeds 90288094 of `--profile restores`, and 90273768, 90283679 and 90312013 with `--snapshots`, at 84cf177. No release has it.

**Symptom.** A detached volume with `min_write_replicas` 3 had two assigned replicas after a rebuild. The controller acquired and resynced it 250 times in 25 s,
and each assignment of a third replica lost its swap.

**Cause.** The scheduler resets its backoff when the assignments change. Each resync had begun to store its epoch there, in `stream_origin`.

**Fix.** The scheduler ignores that field.

**Test.** `recorded_start_of_a_resync_does_not_reset_the_backoff`.

**Cost.** None.
