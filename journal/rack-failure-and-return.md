# A rack's failure and return

## Problem

With 900 nodes and 6,000 volumes, the write p99 was 158 to 270 ms in the 2 s after a rack's failure, and 13 to 31 ms at its return.

Unless noted, the figures below are single runs of `bench rack-outage` with 90 nodes, 30 gateways and 600 volumes, all affected, at 500 writes/s on tmpfs.
The machine was shared, at a load average of 30 to 75, and the runs had a higher priority than the rest.

## The failure

A write waits for these steps in series: the connection's reset, `Prepare` on both survivors, the process's outstanding commit in etcd, and its own commit.
None is slow by itself. But all 600 volumes took them at once, and the last commit ended 170 ms after the first reset. At 500 writes/s, only 25 of those volumes get a write in 50 ms.

| option | result |
| --- | --- |
| **An idle volume waits for one of five slots of 100 ms, and a request ends the wait** | Chosen. The p99 fell from 77 to 20 ms, and with 900 nodes on an idle machine from 158 to 11.8 ms. A volume's first write still pays one commit |
| The same for stalled members | It broke the test that idle volumes eject a silent rack within 250 ms. They keep their own delay of 200 ms |
| A second key for status and acked positions | Not built. A record has about 1.8 KB, and etcd's profile is wake-ups and Raft messages (`etcd-load.md`). A second key would save bytes and no transaction, and every proof would have to read both |
| Status writes in their own transactions | Done, so that none fills a commit's batch. Not measured by itself |

A removal reads nothing from etcd, so the logged reads cost it nothing. An addition has one logged read, for which no write waits.

## The outage

Each volume reopened its session every 200 ms. Each failure then ran a control pass, and locked and polled every volume of the shard: 1.6 gateway cores with 900 nodes.
A session is now suspended after its second failure, and the gateway probes the node with a bare TCP connection. A volume that needs the node still reconnects by itself.

## The return

| change | result |
| --- | --- |
| No P-384, and sessions reopen at 10 a second for each gateway, or over 2 s | Together the p99 fell from 15.6 to 9.2 ms, and full redundancy took 2.2 s instead of 1.1 s. etcd's CPU time doubled, from 5 to 10 s, because fewer operations share a transaction |
| The same in the order of the nodes' return | The third node began to copy 1.3 s after the first, and each copies only four replicas at a time. The nodes now alternate |
| TLS resumption | Not built. Without P-384, P-256 is 2.2% of the return's CPU samples, and X25519, which resumption keeps, 0.9%. A restarted node has no tickets as a client, and as a server it would need a ticket key on its disk, which could impersonate any client to it |
| The table of file descriptors is grown at the start | See below |

Affected volumes then still had a p99 of 19 ms with 900 nodes, and the others 6 ms. The first guess was the addition's commit in etcd, but the stage metrics showed no wait
in the gateway, the node's queue or its commit. The slow writes took 20 to 38 ms, and all came 1.1 to 1.8 s after the return. Sampling `/proc/PID/task/*/wchan` of the returned
nodes' shards found `__wait_rcu_gp` and `expand_files` in 1.4% of 2 s, or 28 ms each. With half of its sessions open, a node needs its 65th descriptor, and Linux doubles the table
of a process with threads only after an RCU grace period. Daemons now grow the table before they start a thread. With 10 gateways, the return's p99 fell from
11 to 16 ms in four runs to 4.9 to 6.4 ms in three, and its longest write from 36 to 63 ms to 8 to 14 ms.

## A silent rack

With SIGSTOP the p99 was 369 ms, before and after the changes above. A gateway finds a silent node only when one of its few volumes there has a request, so it found the rack node by node,
over seconds. Each was a single verdict, the budget ran out after four, and the timeout grew to its limit of 450 ms. While two recently stalled nodes have not resumed,
further stalls now get the timeout of a group, and are charged only if they resume. The p99 is 42 and 45 ms in two runs. It was not measured with 900 nodes.
