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

**Every later generation counts as a revocation.** At first, a reader therefore failed if its gateway alone was cut off from etcd while the volume changed its owner or members.
The obvious fix was a mark on the revoking generation, which needs a new field on the replicas. But a generation can only be committed where etcd works, so from format 7 on the gateway asks the members to read its entry in etcd. That needs one message and no state.
Each renewal through a node stalls the reader for 100 ms, in which the gateway's own ways are tried.

A reader still fails if etcd and a majority of the members are down. Its gateway sees the same as in a partition with one member, behind which an evacuation has succeeded.
A gateway with a majority of the members sees the same as in an outage of etcd, so there [the command fails instead](bugs/former-members-serve-evacuated-reader.md).

One gap remains: a gateway that returns only after a rebuild of etcd stores the attachments that it still serves again.
