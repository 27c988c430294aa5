# An election after a restart of etcd's followers counted as a gap

**Found by:** a model that read the etcd client, after `failover_survives_the_loss_of_any_etcd_member` had failed once under the stricter confirmation.

**Symptom:** Both followers restarted one after the other, and later the leader was lost together with a rack. Volumes then waited for that rack's nodes. Before the stricter rule, they waited 6 s.

**Cause:** Only a connection that outlasts an election shows that etcd was not restored. A daemon reconnected to a restarted member only when it needed that member.

**Fix:** Each daemon reconnects to a missing member while it has a connection to another. TCP keepalive ends an idle connection whose member has lost power.

**Test:** `loss_of_a_rack_and_the_etcd_leader_is_no_gap_after_the_followers_have_restarted`. Without the fix and the test's wait for the reconnections, the volume was refused in 1 of 5 runs.

**Cost:** While one member is down, each daemon tries to connect to it about twice a second.

**The other test:** `failover_survives_the_loss_of_any_etcd_member` still failed once afterwards. It killed the third member while neither restarted one served clients yet, which is a gap. It now waits for each member to serve.
