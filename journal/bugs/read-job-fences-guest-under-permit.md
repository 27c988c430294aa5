# Under a permit, a read job during a TCP reset fences the guest permanently

- **Found by:** a model that tested the clients.
- **Symptom:** The fence outlasts a job without writes if `migration --revoke` runs during the job, or if an idle destination is connected.
- **Causes:** The end of a permit makes every displacement final. So does any other active writer, even one that the permit allows.
- **Fix of the first cause:** While a displacement can be reverted, the permit ends only with `--keep`, or with evidence that the kept writer wrote last. The refusal advises ending the job first.
- **Fix of the second cause:** A writer of the permit's other gateway that was attached before the job keeps the displacement revertible. The job's exit then restores the state without the job.
  A later writer still makes it final, because it may be the destination of the guest's successor.
- **Tests:** `end_of_a_permit_during_a_read_job_does_not_fence_the_only_guest`, `read_job_beside_an_idle_destination_does_not_fence_the_suspended_source`,
  `displacement_is_not_reverted_after_the_displacing_guest_has_migrated`, `suspended_source_resumes_after_a_read_job_under_the_permit`.
