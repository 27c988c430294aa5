# The detach of a stopped gateway's reader stops a writer whose gateway cannot reach etcd

- **Found by:** a model that tested the clients.
- **Symptom:** Under a permit, `detach --attachment` of a stopped gateway's read-only socket fences the owner and exits with 0. If the owner cannot reach etcd, its guest's next write fails with EIO. This violates A9 and E1.
- **Cause:** `can_fence` in `persist_revocations` is true for every revocation of another gateway, without evidence that the owner reaches etcd.
- **Fix:** Open. Suggested, but untested: require an answer to `probe_owner` before that takeover.
- **Test:** `detach_of_a_stopped_gateways_reader_does_not_stop_a_writer_whose_gateway_cannot_reach_etcd`, marked `should_panic`.
