# Ending a snapshot's reader without its gateway

A gateway that has lost etcd cannot tell an outage of etcd, through which its readers must continue, from a partition, behind which an operator may have detached them. Only the nodes can show the difference.
These options were compared by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| Serve only while the etcd lease is valid | Every backup stops in an outage of etcd |
| Fail the evacuation without the gateway's confirmation | A dead gateway never confirms |
| Nodes refuse an evacuated gateway | It needs a new message and durable state, and a node that shares the gateway's partition still answers |
| Confirm through all members, as a volume's read does | An idle volume's head keeps a dead member, so an outage of etcd would then stop the reader |
| Confirm through a majority of the members | Chosen |

The signal is the generation, which every snapshot read already returns, so no format changes. The gateway reads the head and then the attachment. The command ends the attachment and then commits a generation.
So a majority that still has the gateway's head shows that no command has succeeded. An outage of etcd commits nothing.

A confirmation counts for 1 s, so that reads need no second round trip, and the command waits that long. This assumes that the gateway's monotonic clock runs, which a suspended machine's does not.

**The cost is that every later generation counts as a revocation.** A reader fails after `io_timeout` if its gateway alone is cut off from etcd while the volume changes its owner or members, or if etcd and a majority of the members are down.
A gateway may ask a node only for reads, whose replies show a generation's id and no content of it, so a mark needs a new message and a new field on the replicas. `reader_of_a_gateway_without_etcd_outlasts_an_unrelated_generation` is the expected failure.

Two gaps remain. A majority of the members that shares the gateway's partition keeps confirming after the volume was repaired without them. And a gateway that returns only after a rebuild of etcd stores the attachments that it still serves again.
