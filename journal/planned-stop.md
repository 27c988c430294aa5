# A node's planned stop

SIGTERM closed the node's connections at once. Each owner then had to commit a generation without it before it could acknowledge another write, so guests waited for etcd.
Maintenance only tells whether a stop is safe, and `node/src/handover.rs` passes a lock between threads, so neither helped.

An owner already omits a slow member without a pause: that member keeps storing writes, so both generations' quorums hold while etcd commits. A stopping node needs the same.
So the protocol gains one reply, `Stopping`, and the planner one `LatencyState`. The node sees the result in its own lineage, and needs no answer.

| option | result |
| --- | --- |
| The owner closes the session once it has omitted the node, and the node refuses new sessions | Not built. A volume that needs the node would lose it up to 2 s earlier than in a plain stop |
| Treat the node as slow | Not built. Of two or three stopping members one would be omitted, and would need a resync if it returned first |
| A state of its own, which omits a member only if two lasting ones remain | Chosen. Nodes that stop together wait for the whole 2 s, and serve meanwhile |

`scripts/measure-restart rack-0` stops and starts a third of the nodes under 100 busy volumes, with etcd on tmpfs, on a loaded machine.
The longest request fell from 43, 34 and 22 ms to 11, 9 and 15 ms. Without a stop it was 10 to 19 ms. The gain grows with etcd's latency: in the simulator, no request waits while etcd is cut off.
