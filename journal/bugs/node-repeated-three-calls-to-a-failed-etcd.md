# A node repeated up to three calls while etcd had no quorum

- **Found by:** A cluster test, once on a loaded machine.
- **Symptom:** `node_does_not_flood_a_member_that_had_no_leader_when_it_connected` counted 25 requests where 20 were allowed.
- **Cause:** The keep-alive and the reconnections make about 1.45 requests a second, and the limit is 1.7. The watch of the format retried every 10 s, and the witness retried by itself if an advance was due. With such an advance, 5 of 5 runs exceeded the limit.
- **Fix:** Both wait while the lease's renewals fail. None of 5 runs exceeded the limit then.
- **Test:** The same test, with an advance due, and with a bound on the failed calls. It now starts to measure after the one call that each interrupted task still makes. Those calls alone brought one run to the limit, and failed 1 of 10 runs of `node_does_not_flood_a_member_that_has_no_quorum`, which now measures in the same way.
- **Cost:** None measured. An advance after an outage follows the first renewal.
