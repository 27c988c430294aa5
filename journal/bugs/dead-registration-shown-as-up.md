# After a power cut, the status trusted renewed leases

etcd renews every lease when it starts. So for one lease's duration a dead node or gateway counted as running, and the predicted proof made its unavailable volumes `degraded`.

For 20 s after an etcd restart, the first query now probes each registered node and gateway, and the status omits the silent ones. Repairs still rely on leases, since only that controller may be cut off.
Calling every unconfirmed record unavailable was rejected: a gateway keeps serving through a restart of etcd alone. Controllers cannot be probed, so their ownership counts only once they have confirmed the record.

Test: `first_status_after_a_power_cut_trusts_no_dead_registration_and_an_idle_gateway_can_be_named`, which saw 6 of 6 volumes `degraded` without the fix. Cost: queries wait up to 3 s, once.
