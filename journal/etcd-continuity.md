# A restored etcd

[Three rules](restore-rules.md) later replaced the attestation by witness counters and the rebuild's ranking.

## Problem

An independent check restored a copy of etcd from before an ejection, and started only the ejected replica. It matched the restored
record and served old data. 0.1.0 relied on two kinds of evidence, and neither existed: no running process had seen a higher revision,
and the witness counters advance only once a minute. `snapshot restore --bump-revision` also hid the restore from running processes.

## Options

| option | why not, or why |
| --- | --- |
| Require verified witness counters from two racks, as the design proposed | A spare node's counter can be a minute older than the lost commit. In the reported case every spare node would have attested to the restored copy. Kept only for the case in which no node remains to wait for |
| Advance all counters after every ejection | 900 writes and 900 syncs at the moment of a rack failure, and still a race with a crash. Kept only for generations that can leave two members behind: an urgent replacement and a forced promotion |
| Let a running controller vouch, by comparing its view | A paused or partitioned controller vouches for the wrong state. Kept as evidence against etcd, never for it |
| Require every member after a restart of etcd | Sound, but a power cut that one rack does not survive would stop a tenth of all volumes |
| **Treat each restart of all members as a possible restore, and ask the volume's own nodes** | Chosen. It needs no timing. It costs availability only if two replicas of a volume are lost before or with all of etcd |

etcd has no API for a process's identity. But a connection ends with its process, and every restart raises the Raft term. So two terms
on one connection prove that an election was no restart of all members.

A snapshot restore starts at term 2 again, which a cluster without elections has too. It also starts a new Raft log, and each revision
needs a log entry. Comparing the log index with the revision therefore detects it from etcd alone, bumped or not.

## Wrong guesses

- One range of terms seemed enough. But a daemon that was connected to the dead leader reports the new term before one that can join
  the terms, which would have recorded a gap for most elections. The record keeps eight earlier ranges, so a later report closes the gap.
- Counters in two racks cannot be required when two of three racks were wiped. Then all nodes must have checked, instead.
- A rebuild tolerated blank members up to `min_write_replicas - 1`. One member and one replacement form a generation, so none is tolerated now.

## What review and the simulator found afterwards

- A wiped member whose resync had begun counted as an intact history, and confirmed a stale replica.
- A rebuild adopted a prepared entry while its owner still ran, and that owner then replaced the entry. The rebuild now fences the replicas and surveys again.
- A blank or rolled-back member "disproved" a commit.
- A restore without a bump uses the lost revisions again, so an old owner's swap could match a rebuilt record. Comparing the whole old value would double each request.
  A value now starts with its hash, and two ordered comparisons match that prefix.
- A rolling restart of etcd within 1.5 s left a gap, since no daemon had connected to two members in time. A new connection now inherits the terms of any member that answers after it.
  A restart that is faster than the controller's 1 s poll can still count as a gap, which costs only a confirmation.
- A rebuild ignored absent nodes that no lineage named, although they could hold a generation that shares no node with its parent. It now refuses a volume while
  `min_write_replicas` nodes are absent or lost. Counting only the undeclared ones would let `--lost-node` for one member discard the other member's copy.
  Refusing for a single absent node would also cover a wiped second member, but then one failed node would block every volume.
