# One exemption, and one fault for each error

## Problem

The oracle was wrong in both directions. Of 69 traced failures in 325,000 seeds, 52 were its own false alarms. And its exemptions never ended:

| state | set by | disabled |
| --- | --- | --- |
| `has_reached_limit` | a proof after rollbacks | `LostWrite`, `StaleRead`, `StaleReplicaUsed`, `Unavailable`, two snapshot checks |
| `is_restored` | any restore of etcd | the parent of a commit, stale readers, an owner's reason to close, `Unavailable` |
| `has_file_damage` | one checksum bit, on any node | every unreadable block on every node, the raw images, `Unavailable` |
| `has_discarded_history` | one `resolve` | `SilentDiscard` on that node |
| `has_lost_reserve` | one full disk | `MissingSpace` on that node |

Any `NoSpace` passed, and any unreadable block explained a damaged recovery.

## False alarms

| seeds | cause | fix |
| --- | --- | --- |
| 4002812 and 7 more | A lagging member answered a read after its owner had released | The check applies only if the fence's owner id is the record's. That also works after a restore |
| 4007703 and 7 more | A lost write left its block readable, since the log still held it or the bytes were equal | When a scrub is requested for a deletion, recover a copy of each suspect disk and read it |
| 4150637 and 4 more | The first recovery replayed the log over a lost trailer, and only the second noticed | A fault in a trailer explains any later damage mark |
| 4014846, 4934228, 4739176, 4225324 | Whether an answer showed the lost writes was judged by content, and zeros repeat | Positions, below |
| 3306286 | Another program took the reserve between its release and the retry | The simulated disk tracks the refused operations |

The copy of the disk cannot be recovered when the fault strikes. A lost write of a checkpoint is still in the log then, and becomes corrupt only when the checkpoint ends.

## The exemption

| option | result |
| --- | --- |
| Excuse old data from the proof until the next commit | Not built. A read-only volume never commits, and any old value would pass meanwhile |
| Require all later positions to be current by content | Cleared two of the four seeds. In 4225324 a pending zero write made the erased block look current, and 4739176 failed too |
| Reset to the highest position that has a trace | Chosen. It cleared all four, and no check has a disabled state |

The reset keeps the later values as unacknowledged writes, because a late member may still raise the adopted position. It happens only if some replica has
reached a later position, so 0.7% of the seeds now end as `documented limit`, where 1.5% did.

The unit test of the reset found one more gap. A register ordered an abandoned write before a later acknowledged one only once a read had returned the latter.

## Errors

Each node has a log of faults and repairs by block range. A write or a recovery is a repair. With that log, file damage and promotions no longer excuse unavailability either.

The stricter checks found:

- **Product.** A node with ample space reported a full disk, in 13 of 8,000 seeds. The traced ones had an allocating zero write that reached a trailing member without a reservation.
  It was the fault that the design knew only from resyncs, and `node/deferral.rs` fixes both.
- **Product: a lost write** (302153). A resync target answered with a higher floor while the owner loaded a member's retained writes. The owner adopted the member's position
  although it was below that floor. The first guess was that the oracle had counted the target's position wrongly, and that change cleared the seed. The trace then showed a commit from 5 beside a floor of 6.
- **Product.** A trailing member that had already used a grant reported it as refused, in 2 of 9,000 focused seeds. The node counted a refusal although it had space.
- **Oracle.** Recovery reads a block through a damaged digest page by rebuilding that page, so a second fault there affects the first one's range again (209966).
- **Oracle.** A quarantined replica counted towards `min_write_replicas` (6855). An old disk undid the repair of an untracked block (187 of `--profile restores`).

By reading: the deletion of a member's replica counted as an injected fault, so the controller could have caused an excused loss. It is now `LastCopyRemoved`.

## Independent review (model-labelled)

| finding | change |
| --- | --- |
| Seven seeds (5022654 and others): a former source sent `Deferred` for a read whose session had ended. It was queued behind a paced read, which ends the search for reads to refuse. No data was sent | The node refuses such reads before it reports the deferred ones |
| A resync target's `stream_acked_sequence` was no trace | It is one, unless a promotion, reset or restore followed the start of that resync. The same condition now explains a target's quarantine |
| The scenario of that rule left the owner connected to etcd, so a published floor could stop the proof too | It cuts the owner off, and asserts that the floor is lower |
| A target learned of an acknowledgement only with the next write | The announcement goes to targets too |
| Two rolled-back members were proven 0.1 ms before a running target answered with a higher floor, and old data was read | A proof that is not exact waits `takeover_timeout` for every reachable replica |
| A quarantined replica could change any block of the snapshot area during its promotion | Only the directory's two blocks |

## Later seeds

| seeds | cause | change |
| --- | --- | --- |
| 6426320, 8227456, 6269009, 7425935 | Two members lost only unacknowledged writes. The reset made the adopted position acknowledged, although the intact third member had never reached it | No exemption if every member stores each write, and an intact one is not past the adopted position |
| 6102865 | A promotion's only member was wiped, and the oracle was reset to the restored head. It still compared a resync target with the lost head | It compares with the head of the reset, until the next commit |
| 6284053, 6451730 | **Product.** An owner that a restore had erased quarantined a promoted replica, or resynced one with a prepared promotion. The rebuild then reverted the promotion | Both wait for a confirmed record. An owner that does not reach etcd knows of no gap, and still does them |
| 6276132, 6289406 | **Product.** A restored record showed a member of the lost head as surplus, and the controller unassigned it | It removes surplus replicas only from a confirmed record |
| 10421025 | **Product.** The same for a member that the restored record showed as a first copy, and an outdated report as blank and short of space | That removal needs a confirmed record too |
| 10128872 | A promotion's only member was wiped. The reset made a quarantined member's unacknowledged writes acknowledged, although no owner may adopt them | If the newest head is lost, only that replica's `acked_sequence` is a trace |
| 10001154, with snapshots | After a restore, a second promotion repeated the epoch of the first. The oracle missed it, and kept a deletion from the discarded history | Each new forced head is a promotion |

## What is still wide

- A timeout needs no fault. `Unavailable` and `NoConvergence` check liveness only at the end of a run.
- A fault in a block of the snapshot area counts for the rest of the run, for the snapshot checks. The oracle does not track those blocks' content.
- A rebuild that finds no intact member resets to the start of its head. Only a later proof from rolled-back members raises that position.
- A fault in a trailer explains a damage mark for the rest of the run.

## Three exemptions narrowed (model-labelled)

| check | it exempted | it now exempts |
| --- | --- | --- |
| Confirmation | A node assigned after any gap since the last confirmation | A node assigned after the last gap |
| Service with faulty nodes | Every record marked `MetadataOutdated` | A mark from a refused rebuild, or after a restore that the volume has not recovered from or that lost a growth |
| `NewerReplicaFound` after a restore | Any earlier reset | A reset below the acknowledged sequence in the named node's answer, whose head or stream precedes that reset |

Restores 11325 and 24079 kept a surplus replica, because an idle simulated owner never learned of a restart of etcd and so never confirmed its record.
A real owner learns of it when its watch resumes. The simulator now resumes the watches when the faults end, so owners can still be unaware of a gap until then.

## Faults that reach a stamp

| seed at cfe7cc3 | cause | rule now |
| --- | --- | --- |
| 20033566, 20034799 (`disk-faults`, with snapshots) | The oracle took the last page for the trailer. While an image grows, the only stamp is in an earlier page | A fault damages the file if the page held a stamp, or was to get one. That also covers a flipped bit in the first new block |
| 20165251 | The node's own files were rolled back, and later an image from the abandoned history was restored. Its stamp exceeded the watermark, which rightly damages every replica | After a fault in the watermark, a restored file counts as a fault of the whole node if its stamp predates the next recovery |
