# Evidence that a node works

## Problem

A registration shows that a node reaches etcd. It outlasts a dead node by 7 s, and says nothing about the storage network. An unreachable node also becomes the least loaded as soon as its
replicas are replaced, so it wins every later choice. Testers saw 8 to 15 of 96 volumes stay read-only beside a whole free rack.

## Options

None of the rejected ones was built.

| option | verdict |
| --- | --- |
| Use only the owners' reports | They arrive within a second, but a new node has no replica, and so no report |
| Use only the controller's pings | They cover new nodes, but not a link that fails only for gateways |
| Exclude a node on either evidence | One controller or gateway with a broken network would stop all repair |
| **Make it the last choice on either evidence** | Chosen. Wrong evidence delays an urgent replacement by 15 s, and stops nothing |
| Limit every node's new assignments | It would slow the repair of a small cluster whose nodes all work |
| **Limit only a node whose rack is still returning** | Chosen: four replicas in 3 s, for 2 min after its registration |
| Raise the limit of eight assignments | It only postpones the end of repair |
| **At that limit, unassign a failed replacement that is still blank** | Chosen. Doing so earlier would erase the report that keeps its node from being chosen again |

A rack in which one of the volume's nodes does not answer is also a late choice, since its other nodes may have no report yet.
