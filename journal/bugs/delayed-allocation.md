# A delayed creation passed the overcommit limit

- **Found by:** A model that reviewed the [allocation lock](overcommit-limit-skipped.md).
- **Symptom:** A controller died with a creation in transit. Another filled the nodes to the limit, and the delayed write then exceeded it.
- **Cause:** The lock ended with its holder's lease, and nothing fenced that holder's writes.
- **Fix:** Each check first replaces a random token in etcd, and the writes of a creation or resize require their token. A condition on the lease would fail whenever etcd is slow.
  The token changes only if another request has really begun, and a creation then locks and places its unwritten volumes again.
- **Test:** `creation_that_outlasts_the_lease_of_its_controller_respects_the_overcommit_limit`.
- **Cost:** One more read and write in etcd for each request. A superseded resize fails, and must be repeated.
