# Faults of etcd that stopped guests

## A lapsed lease

The controller fenced any owner without a lease. A blocked link, a stalled etcd leader and `NOSPACE` all end the lease of a gateway that works.

| option | result |
| --- | --- |
| Ask the nodes whether the owner's session is open | A stopped process keeps its TCP connections, so its volumes would never be repaired |
| Heartbeats from every owner | 18,000 messages a second in an idle fleet, and no idle node sleeps |
| **Heartbeats only while the lease is overdue** | Chosen. A healthy cluster sends none |

The registrar also renewed the lease only between writes, so a load report that etcd refused for 5 s starved it. The lease now has its own task.

## A duplicate name

Waiting for the old lease would add up to 7 s to every restart. A process id is meaningless across containers. A lock on the credentials
directory proves the predecessor's end at once on the same boot, and needs no new file. The price is that wait after a reboot that etcd did not outlast,
as in a power cut of the whole site.

## Progress requests

Recent etcd ignores a progress request while a watch starts after the present revision. Starting each watch one revision earlier would
have made it unsynchronized, and so up to 100 ms slower to start. The probe now creates and cancels a watch, which every release confirms.

## An unanswered commit on a full etcd

A refusal settled a commit only if it was the first attempt. An earlier one could still arrive after the alarm was disarmed, and only a later version of
the record excluded that. A full etcd stores none, so writes waited.

| option | result |
| --- | --- |
| Wait for a time, then abandon the entry | Nothing bounds a request's delay |
| Tie commits to the gateway's lease, and revoke it | The gateway could not register again |
| Write under the old head on all members of both generations | It would also cover an etcd that is down. But a late commit makes those writes a divergence, so classification would have to change. Not built |
| **Commits also require a key's revision, and a refusal deletes that key** | Chosen. A full etcd accepts deletions. One key serves the cluster, and costs each process one read |

## The wait of 6 s after a restart of all of etcd

It looked needless for an owner whose two remaining members still have its fence. But a successor needs only the third member and a replacement
that the backup lacks, and fences neither of the two. That third member looks dead until it answers. Without the wait, the scenario
`serving_owner_waits_for_an_absent_member_after_a_gap` commits on the restored record. The wait stays.
