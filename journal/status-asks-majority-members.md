# Status asks the members of a majority

**Problem.** A majority acknowledges without etcd. An owner that reached neither etcd nor one member kept acknowledging, and status showed that member
`in_sync` from the last report. The README said 7 s, the owner's lease. It was unbounded: a gateway that the nodes still hear from keeps its volume without a lease.

| option | result |
| --- | --- |
| The owner holds acknowledgements until its report is stored | Puts etcd back on the path of a majority's writes, which is what that quorum avoids. Not built |
| Ask each member with `QueryReplica`, as the approval of a stop did | 18,000 requests with whole lineages for a list of 6,000 volumes |
| A survey in the background | Load without a reader, and still wrong for one interval |
| **One `QuerySequences` request for each node, before each status** | Chosen. At most 900 requests, and none without an owned majority |

A member is confirmed if it reaches, within 250 ms, the highest sequence in the answers of a takeover quorum. The former check lacked the quorum:
a lagging member beside two silent ones passed. The result goes into the controller's view, so that lists, filters and the cluster's counts agree,
and a loop repeats the query while any entry remains, so that the planner sees no obsolete one.

**Cost.** A silent node delays the status of its `majority` volumes by 1 s, and a member that lags at that instant by 250 ms.

**Test.** `member_that_an_owner_without_etcd_has_lost_is_not_in_sync`, on real processes.
