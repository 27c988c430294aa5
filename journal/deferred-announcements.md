# Deferred announcements

## Problem

With 900 nodes, a write cost each replica 2.6 to 3.0 commits. An `Advance` announced its acknowledgement within 8 ms, two more cleared the bitmap a second apart,
and on a quiet node each got a commit after 10 ms. The disk or the cores were saturated before any rack failed.

The links [deferred](sparse-links.md) `Advance` until their next request. That helps only where a link has other traffic. In a fleet it carries 1.1 volumes,
each with 0.25 to 50 writes/s. So the only traffic that an announcement can share is its own volume's next write.

## Decision

- **The coordinator defers it.** Each write already carries the acked sequence. Clearing follows a write in the same packet, at most once a second.
  A volume without a further write sends one packet after 2 s, which announces and clears both sets. The links' deferral is deleted, and the simulator runs the production code without an adapter.
- **The log defers a batch of only `Advance` records by 1 s,** until the node awaits its durability or the session closes.

With Poisson arrivals at rate r, a delay D leaves e^(-rD) packets alone for each write. These figures are calculated:

| writes/s of a volume | D = 0.1 s | 1 s | 2 s | 5 s |
| --- | --- | --- | --- | --- |
| 0.25 | 0.98 | 0.78 | 0.61 | 0.29 |
| 0.83 | 0.92 | 0.44 | 0.19 | 0.02 |
| 2.5 | 0.78 | 0.08 | 0.01 | 0 |

The cores are short only from the second row on, so 2 s suffices. A node with five commits a second commits an `Advance` alone in e^-5 of the cases.

## Safety

For up to 3 s, no replica knows that the last write was acknowledged. It retains that write meanwhile, and an inexact proof awaits every assigned replica and adopts the highest
position. So one proof loses nothing by the delay. What was lost is evidence that outlives a replica: an owner kept the announced sequence in the record, and refused
lower members after that replica was wiped. Two scenarios failed for this reason. `stored_positions` now keeps what each replica has shown.

| variant | result |
| --- | --- |
| One highest position, which only a promotion gives up | 35 of 20,000 `power-cut` seeds stayed unavailable: the dead node had shown an unacknowledged write. I had expected that to be rare |
| A quarantined replica's position counts | It blocks a restored volume for a write that no owner may adopt |
| A position counts although a resync has dropped its writes | 1 of 10,000 `power-cut` seeds stayed unavailable |
| **One position for each node. A waiver or removal covers it, and the node saves those writes if it returns** | None of those seeds fails for that reason |

Runs that ended in a documented limit, of the same 20,000 seeds of each profile. The change moves every run's timing, so a difference of 20 is noise. No run had a false quarantine.

| | `general` | `restores` | `majority` | `witnesses` | `disk-faults` |
| --- | --- | --- | --- | --- | --- |
| before | 50 | 90 | 153 | 144 | 23 |
| after | 35 | 88 | 124 | 123 | 26 |

**The price:** a volume that loses its gateway's saved position and all members but one cannot read the blocks of its last write, if that is less than 3 s old.
It was 20 ms. A replica that shows a write and then loses it, before any proof, makes the volume wait for a promotion.

## Gain

| one run each, tmpfs | before | after |
| --- | --- | --- |
| 900 nodes, 5,000 writes/s: commits for each replica's write | 2.2 | 1.00 |
| the same: the nodes' cores | 12.5 | 6.6 |
| 900 nodes: p99 at 10,000 writes/s | 51 ms | 4.5 ms |
| 90 nodes, one gateway, 3,333 writes/s: TCP segments for each write | 10.0 | 6.7 |
| the same: commits; wake-ups of the nodes | 1.10; 13.4 | 0.98; 9.7 |

The two deferrals were not measured separately. The remaining segments above six are etcd's, and delayed ACKs on links that idle for over 40 ms.
