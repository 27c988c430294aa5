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
