# Stale reads and lost watch events of etcd

## Problem

The design assumed linearizable reads and watches without gaps. etcd 3.4.23, which Debian 12 ships, guarantees neither. A model found this in etcd's
changelog, and a second one reproduced it with a paused leader and delayed peer connections.

| fault | cause, in etcd's source | fixed in |
| --- | --- | --- |
| A deposed leader answers a read | A follower repeats a ReadIndex request with the same id, so an old heartbeat response confirms later reads | 3.4.42, 3.5.28, 3.6.9 |
| A slow watch skips events | `syncWatchers` advances a compacted watcher whose channel is full | 3.4.31, 3.5.13 |
| A watch loses a deletion | A compaction removes the tombstones of its own revision, at which a watch may still start | 3.4.36, 3.5.18 |
| A watch repeats old events | Reported for a watch at a future revision. Not traced here | 3.4.38, 3.5.22, 3.6.2 |
| A member restarts with a lower revision | It crashed while it compacted the newest revision, a deletion | 3.4.32, 3.5.14 |

The first made a former owner return overwritten data. It was also taken for a restore, which blocked the cluster until a rebuild.

## Audit

The effects are model-labelled. Only the first two were reproduced.

| decision | trusted | effect of a stale answer | now |
| --- | --- | --- | --- |
| Confirming a guest's read while a member is absent | one read | overwritten data | logged read |
| Regression of the revision, or of a record's version | one read, or the controller's watch | a false mark of the cluster | logged read; repeated events are dropped |
| Witness counter against the node's file | one read | a false mark | logged read |
| The cluster record, and the log position in it | one read | a missed mark, or a later false one | logged read |
| Verifying the record before a diverged replica is changed | one read | an erased owner changes it | logged read |
| Deleting a replica | reads of the record and the tombstone | a replica that was assigned again counts as surplus | logged reads |
| Admitting a client | one read | an ended attachment is admitted | logged read |
| "Refused" after a swap on a full etcd | reads of the guard and the record | an applied commit counts as cancelled | logged reads |
| A command that finds nothing to change | one read, and no write | exit status 0 for an old state | logged read |
| Status, maintenance checks, drains and the overcommit limit | the view has reached one read's revision | an old or incomplete view approves | logged read; no revision is skipped |
| Rebuild, and the checks before a revocation | listings | a missed record or certificate | a listing follows a logged read |
| The cluster's format | one read | a daemon starts in a later format | logged read |
| Loading revocations | one read, then a watch | a revoked certificate stays valid | logged read; the audit bounds the delay |
| Assignments, detaches, floor and witness requests, the election | a watch, as a trigger | work waits without end | the audit bounds the delay |
| Every change of an entry | compare-and-swap | none | unchanged |
| Lease renewals, and probes of members | unlogged requests | a later failover | unchanged |

## Reads

| option | result |
| --- | --- |
| Require a fixed release | Debian 12 and 13 have none, and 3.5.36 fixed another stale ReadIndex. Rejected |
| Confirm guests' reads through the replicas alone | It fixes one row, and a volume with one reachable replica could not be read |
| A logged read where a caller asks for it | Nearly every row would ask, and a new caller could forget to |
| Put a counter with each read | It adds a revision and a watch event, and fails on a full etcd |
| **Every read is a log entry** | Chosen |

`isTxnReadonly` in 3.4.23, 3.5.30 and 3.6.18 sends a transaction through Raft if either branch has anything but ranges. So a batch of reads carries a deletion
of an absent key in the branch that never runs. Only puts count toward the quota, so a full etcd accepts it. Only the answering member executes the ranges.
A listing would hold up the apply loop, so it stays outside the log, and must have at least the revision of a logged read before it.

### Cost

Three nodes, two gateways and 600 attached volumes, with three etcd members on one virtio disk and the rest on tmpfs. Open-loop 4 KiB reads, optimized debug builds,
three alternating pairs for each rate. The 32 cores were shared, at a load average of 47 to 81, so the counts are reliable and the latencies only roughly so.
Each latency is the median of the per-second values in a phase of 5 s.

| phase, at 2,000 reads/s | log entries/s before | after | p50 ms before | after |
| --- | --- | --- | --- | --- |
| all racks up | 1 | 2–3 | 1.5–3.2 | 1.1–2.2 |
| the 3 s in which a rack is killed | 6–10 | 22–29 | 1.0–8.2 | 1.1–2.1 |
| one rack down, 600 volumes degraded | 0 | 8–9 | 1.0–2.4 | 1.0–2.2 |
| two racks down, so etcd confirms every read | 0 | 312–457 | 5.2–20.9 | 10.1–17.9 |
| the same, at 100 reads/s | 0 | 100–103 | 6.1–7.8 | 14.0–15.0 |

A wrong guess was that a degraded volume's reads would all cost a commit. etcd confirms reads only until the absent member is ejected; the two others then confirm them.
A read-only volume does pay one commit of etcd for each read: about 7 ms more here, where an fsync took 2.3 to 2.7 ms. No run had a wrong answer or a failed request.
It was not measured with 900 nodes.

Reads now lengthen the Raft log without adding revisions, so a restored snapshot's short log catches up sooner. Each daemon compares the log after its first few reads and
the mark is permanent, so the tests of that detection pass unchanged. The rules for gaps do not depend on it.

## Watches

| option | result |
| --- | --- |
| Progress notifications | A watcher that has skipped events counts as synced, and reports progress |
| Restart each watch periodically | It transfers every record again, and a gateway has two watches for each volume |
| **Compare the keys' revisions with a listing** | Chosen. It finds a loss of any cause within 20 s. It costs one unlogged request in 10 s for each 120 watches of a process |

That is enough where a watch only triggers work. The controller decides from its view, so it watches all of etcd, where every revision has an event, and starts again
at the first skipped one. That also ended a false "watch lags" error after a write outside the prefix. One loss is left to the listing: a deletion that shares its revision
with a put. The view then shows the deleted entry for up to 20 s, and a write that is based on it fails its comparison. The gateways' watch of deletions lists nothing and is
not audited; a loss there leaves a saved floor behind.

The controller and the runbook compact one revision below the newest, which avoids the last fault. etcd's own periodic compaction can still cause it.

## Tests

`etcd_stale_answers.rs` reproduces the stale read on a real etcd. Its first form failed without the fix in only one of nine rounds, although etcd did answer with old data: the
controller still used the nodes' addresses from before the proxies, and fenced the former owner. Both tests now failed in their first round in four of four runs.
The simulator's `stale-metadata` profile has both faults, and takes the read path and the audit from `core`.
