# Under a permit, a read job during a TCP reset fences the guest permanently (open)

- **Found by:** a model that tested the clients.
- **Symptom:** The fence outlasts a job without writes if `migration --revoke` runs during the job, or if an idle destination is connected.
- **Causes:** The end of a permit makes every displacement final. So does any other active writer, even one that the permit allows.
- **Partial fix:** The refusal of `--revoke` advised `volume detach` for a displaced guest, which fenced it. It now advises ending the job first. No fix of the two causes was attempted.
- **Tests (expected failures):** `end_of_a_permit_during_a_read_job_does_not_fence_the_only_guest`, `read_job_beside_an_idle_destination_does_not_fence_the_suspended_source`.
