# Hosts, and records of gateways and controllers

## Problem

A machine with eight disks runs eight nodes, and needed eight maintenance requests. The second was refused, because each
earlier request counted as one lost etcd member. A stopped controller or idle gateway vanished from the status with its lease.

## Which requests may stop etcd

| option | result |
| --- | --- |
| Ignore earlier requests on the same host | Fixes one machine, but still refuses two machines without etcd |
| Compare etcd's endpoints with the nodes' addresses in the controller | A machine can have several names and addresses, so a mismatch proves nothing |
| A key `hosts_etcd` | Its default is wrong for one kind of machine |
| **Each node tries to bind the endpoints' addresses** | Needs no setting, and sends nothing. An unresolved endpoint counts as local |

A rack always counts, since it may have a machine that runs only etcd. The refusal while etcd already lacks a member is unchanged:
a node in a container can miss its machine's member, and then that refusal is the last check.
The first unit test assumed that 192.0.2.2 belongs to no machine. It was the test machine's own address.

The registrar adds the host when it writes the entry. A blank node learns the format only there, and a second write after
the registration would leave a moment in which a host's request omits that node.

## Who writes a daemon's record

The elected controller does, for each registration without one. A daemon that wrote its own would need that on every path: after
the finalization, after a rebuild, and not at each load report. The cost is that a daemon which ran only while no controller did is never listed.

## Maintenance after a crash

A request writes the queue, and then a flag for each node. The crash test found that a repeated start set the flags of a request
that had been closed meanwhile. The flags now follow the queue as it is read again, and the status shows a queued node as in maintenance, so one write decides.

## The dashboard's test

Its first run had no data for three queries. The histograms' last bound was `f64::MAX`, which the library does not print as `+Inf`, so each
`histogram_quantile` was NaN. The rule tests had passed, because they supply their own series.
