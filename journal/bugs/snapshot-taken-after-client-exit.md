# A snapshot was taken after its command had exited

- **Found by** a model that traced an intermittent failure of `creation_whose_requester_died_is_listed_and_does_not_run`. No release has the bug.
- **Symptom.** `snapshot create` was killed while the volume was read-only. When the replicas returned within 15 s, the snapshot was taken and listed as `ready`, although the file system could have been thawed.
- **Cause.** Since changes run in a task of their own, so that each leaves its event, a closed connection no longer cancelled the handler's retries.
- **Fix.** The request's actor carries the client's exit, and the creation's retries end with it. No other handler depends on when its client exits.
- **Test.** `snapshot_readers::controller_stops_retrying_a_creation_whose_client_has_exited`.
- **Cost.** None.
