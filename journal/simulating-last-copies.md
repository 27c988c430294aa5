# Why a million seeds missed the loss of last copies

## Problem

Release 0.1.0 passed 1,000,000 seeds, and an independent check on real processes then destroyed data in six ways. Each had a
matching gap in the simulator.

| gap | what it hid |
| --- | --- |
| The controller was an imitation | the deletion of the only intact replica |
| An unreadable block matched every value, and was excused once two nodes were faulty | resyncs that overwrote valid blocks |
| The disk never lost a confirmed write | old reads, and their spread |
| After two rollbacks any failed check ended the run as "documented limit" | the overwritten survivor |
| etcd was only restored together with an immediate rebuild | old data from a restored record |
| Availability was not required once any block was corrupt | one block that stopped all writes |

## Options

**How to run the controller.** Its sequencing code is async. Polling those futures in the simulator would run all of it, but needs a trait over etcd,
links and time. Instead the decisions moved to the `policy` crate, garbage collection became two pure steps, and the simulator has a driver that
takes one step a pass, so that faults come between the steps. The controller's clock runs up to 2,400 times as fast, since its delays are minutes.

**What a valid copy is.** The sector registers cannot say: two concurrent acknowledged writes are both legal to them. The oracle compares a node's bytes
with the content at the head's newest position. That content has to survive positions at which every member holds the block unreadable.

**When a deletion is wrong.** "No member has a valid copy" cannot be the rule: a fault may strike after the decision, or be unread. The check is at
the decision, and needs evidence that the product had: a member that a resync left without the block. Scrubbing three replicas before
each deletion was rejected. It would triple a move's reads and delay the relief of a full node, needs three independent corruptions of one block
to matter, and still leaves the race.

**The documented limit.** It was a state, entered by two rollbacks. It is now an event: an owner takes a proof, after the wait, while no answer
shows the later writes. Only the checks for old data are excused afterwards, and the run continues. 1.6% of the seeds now pass through it.

**A cold block.** Clients rewrote each tracked block within milliseconds, which repaired any loss. One block is no longer written after the first quarter of a run.

## Before the fixes

4,000 seeds, on the tree without the fixes of the resync, the policy, the checksum tables and the saved writes:

| fault | check | seeds |
| --- | --- | --- |
| The only intact replica is deleted | `LastCopyRemoved` | 7 |
| A resync overwrites a valid block | `LastCopyRemoved` | 31 |
| A lost write is served or spreads | `StaleRead` alone | 34 |
| A survivor of two rollbacks is overwritten | `SilentDiscard` | 2 |
| One corrupt block stops writes | `Unavailable`, read-only | 6 |

The fixes for a restored etcd, and the first half of those for rollbacks, were written before these seeds. Planted bugs stand in for them.

## Further faults that the seeds found

| fault | effect |
| --- | --- |
| A removed node of a volume without a generation was not replaced | unavailable for good |
| A proof ignored a resynced non-member, and what a resync target had been told | acknowledged writes overwritten |
| The controller deleted a survivor of two rollbacks without saving its writes | the last copy destroyed |
| Two blank nodes confirmed a restored record from before generation 1 | the volume read as zeros |
| A restore that lost only a resize went unnoticed | resyncs failed for ever |
| A rebuild chose a prepared entry whose owner still ran and replaced it | no replica held the head |
| A blank member disproved a commit during a rebuild | an acknowledged write lost |
| After a restore without a bump, a stale swap matched a reused revision | the rebuilt record overwritten |
| A rebuild forgot the lost blocks | the replica with their last copy deleted |
| A rebuild ranked an entry that a restored owner had prepared above a committed sibling | acknowledged writes lost |
| A member whose disk hung during a space reservation was never ejected; after the first fix, each I/O timeout restarted its timer | writes timed out |
| An owner ended before it recorded a block that no source could supply, and the next resync found equal checksums | the last copy deleted |
| Members with a prepared successor confirmed a restored record | old data |
| Under a majority, a full member without an acknowledged write became a source | the owner panicked |
| A change whose only member fell silent was not replaced when a stalled one caught up | writes timed out |

One remains as a limit. A generation can share no node with its parent, if the source fails just after a resync. If etcd then loses it, the parent's members
look complete to a rebuild. Forbidding such generations would turn that failure into a forced promotion, and requiring every node for a rebuild would let one
dead node of 900 block all volumes.

## Open failures

Three runs of 1,000,000 new seeds each, with fixes of the product and of the oracle between them, had 139, 48 and 13 failures. The goal of none is not met.
In the last, from seed 3,000,000 at about commit `dbac4f4`, 977,235 converged, 15,798 converged after a documented limit, and 6,954 lost every replica.

| check | seeds | finding |
| --- | --- | --- |
| `NoConvergence` | 3074592, 3191435, 3280691, 3623016, 3863710, 3935727, 3938813 | Not traced; five follow a restore. In similar earlier seeds, a rebuild chose a partly prepared entry that no member could prove |
| `LostWrite` | 3567352 | After a restore, a displaced owner that still ran seems to have committed on the restored record, and the rebuild chose the other history |
| `SilentDiscard` | 3704984, 3875397 | A forced promotion lost in a restore; a damaged, partly resynced replica after two rollbacks. Either may be the oracle's fault |
| `MissingSpace` | 3306286, 3432812 | Not traced. A similar earlier seed recovered a damaged index on a full disk |
| `UnpreparedCommit` | 3962147 | Not traced; follows a restore |

## Wrong guesses

- A lost write to an image was modelled as damage to its blocks alone. The last page is the trailer, whose loss damages the replica.
- A lost write to the log was first going to count at once. The running process is still intact, so it counts when that process ends.
- A member that answered with a later position and then died seemed to be evidence. It is the ordinary case of an unacknowledged write, and waiting
  for it would make one failed node stop a takeover.
