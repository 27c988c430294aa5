# The witness quorum

## Problem

After a site's power cut, one dead node stopped 2,000 of 2,000 volumes, of which 1,400 had no replica on it. A restart of all of etcd may be a restore, and any
node might hold a generation that the restore had erased. The request to advance the witness counters followed the commit and was never awaited, so no node was
certain to have evidence, and all had to be asked. A serving owner skipped that wait after 6 s, and so reverted an erased promotion (seed 94536083).

## Decision

Half of the nodes record a decision before it takes effect. A check after a gap then needs two nodes of every such half. `docs/internals/metadata.md` has the rules.

| question | option | result |
| --- | --- | --- |
| When is the round? | Before the decision | Unsafe: a backup between the two lacks the decision, and no counter is later |
| | **After it is stored, before it takes effect** | A backup either names the new node, which must then answer, or precedes the round |
| Who starts it? | Each owner | Not built. 300 gateways would each write a key that 900 nodes watch, and each would list 900 counters |
| | **The elected controller** | One round served 600 replacements on 900 nodes in 0.42 to 0.55 s. Owners need no new action: the record's watch wakes them |
| What waits? | Only the membership | Not built. An unwitnessed copy target would hold writes that no backup names, and would count as a writable follower |
| | **The resync too** | The replica stays idle, which is two conditions in the coordinator |
| How does a node report? | Store the round's number, then write once | Not built. A restored etcd repeats the numbers, which hides the evidence of a late node |
| | **Advance its own counter, sync, and write again** | Two writes for each node. No other process writes that counter |
| How does the set change? | At once | The planted bug `new-witnesses-count-at-once`: new nodes form a quorum that the restored set does not meet |
| | After a round | Still unsafe. A backup between that round and the change has the old set, and later rounds use the new one |
| | **Both sets are stored during the change** | A check needs both, as in Raft's joint consensus |
| What does a removal count as? | A witness, or a checked node | Not built. A restore undoes the removal, and the node may return without evidence |
| | **Nothing** | A wait ends at a real quorum, or once every missing node is given up |
| A replacement for an unconfirmed record? | Exclude it by `gap_term` | The former rule. It needed the term in each assignment |
| | **Wait for the confirmation** | The controller confirms detached volumes anyway |

### Racks

With half of the nodes and two in common, five or six nodes tolerate one dead node, and so no rack of two. Raising the quorum to the largest rack plus two
would stop rounds during that rack's outage. So from four racks on, a round also needs two nodes outside every rack, and a check may omit one whole rack.

That has a price. With racks of 2, 1, 1 and 1 and two single nodes down, three nodes run and no round ends. Three racks do not get the rule: every volume waits for a dead
rack there anyway, and with three racks of two it would stop the urgent replacement after the loss of a rack and one node.

## Wrong guesses

- Half seemed to imply two witnesses. A set that removals had shrunk to two nodes had a quorum of one, and one rolled-back disk hid a restore (general seed 130000510). The minimum is now two.
- A wiped disk seemed to be just another rollback. But the node can see it, since etcd has the higher counter. Such a check now counts toward no quorum, which leaves the margin for a real rollback.
- The release after 6 s seemed to serve only the report. It also refreshed the owner's summaries of its replicas. Without it, a finished resync (general seed 1676) and an abandoned entry
  (witnesses seed 131109376) blocked the confirmation for good. Keeping the owner was still better: the release stopped a volume whose member only paused.
- The simulator's first check of the intersection failed 43 of 3,000 seeds. It took rounds from after the restore for erased ones.
- The preview of a promotion judged the quorum by registrations, which outlast their nodes by 7 s. It now also uses the nodes' answers.
- The first version wrote each counter up to six times after a power cut: at the start, for the gap, for the last finished round, and for a new controller's round. That round took 5 s.

## Measurements

`scripts/measure-power-cut 30 30 30 6000 --set node.log_bytes=9MiB`, on tmpfs, with all 934 processes on one otherwise idle 32-core AMD EPYC guest. One rack stays down.

| | first version, two runs | one write for each node, three runs |
| --- | --- | --- |
| open and write 5,400 volumes, without a fault | 10.2 and 12.1 s | 11.5 to 13.1 s |
| the same after the cut, from the last process's start | 15.2 and 17.2 s | 15.2 to 15.8 s |
| the complete check, from that start | not recorded | 5.3 to 6.7 s |
| the round for 600 replacements | 0.38 and 0.57 s | 0.42 to 0.55 s |

So the saved writes gained nothing measurable. The target of 10 s is missed at this size on one machine, where opening the volumes takes longer than that without any fault.
A third run of the first version never became healthy before the cut, with etcd's writes timing out; its cause was not traced.
With 12 nodes and 40 volumes, service took 0.9 to 1.1 s.
