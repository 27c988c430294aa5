# A network outage of etcd counted as a restart

- **Found by:** A model that tested the core.
- **Symptom:** One node was down, and etcd lost its network for 15 s. Volumes that needed a new owner stayed unavailable, with "all of etcd has restarted".
- **Cause:** Only a connection that outlasted the election showed that a member had kept running, and the daemons close silent connections.
- **Fix:** A controller reads each member's process start time on each new connection. If it is unchanged, the connection inherits the earlier terms, which closes the gap.
- **Rejected:** An idle connection without keepalive, which etcd's own keepalive would still end. TLS resumption, whose tickets expire and keep a renewed certificate's predecessor.
- **Test:** `election_during_a_network_outage_is_a_gap_only_if_etcd_has_restarted`.
- **Cost:** One page of metrics for each controller's connection to a member. A controller that had [restarted meanwhile](controller-forgot-the-processes-of-etcd.md) could not use this at first.
