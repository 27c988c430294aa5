# Each change of owner restarted a scrub

- **Found by:** A model that read the code.
- **Symptom:** A client that reconnected more often than one scrub takes blocked a drain for ever.
- **Cause:** A scrub's position was only in its owner's memory.
- **Fix:** The owner lets its verifications and repairs finish, and records its position: after 100 ms, and then at intervals that double up to 30 s. The next owner resumes there, unless the request, the members or the history have changed, or an abandoned resync may have hidden lost blocks.
- **Test:** `next_owner_resumes_a_scrub`, `scrub_restarts_for_a_later_request_or_a_restarted_member`, `drain_finishes_although_a_client_keeps_reconnecting`.
- **Cost:** One write to etcd, and one pause of the scrub's reads, for each checkpoint.
