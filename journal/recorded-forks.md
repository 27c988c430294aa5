# Which returning replicas are quarantined

## Problem

Two bugs had opposite signs. A waived node with the only copy of a write was [resynced](bugs/waived-node-lost-its-only-copy.md), and an old replica without a divergence was [quarantined](bugs/old-replica-falsely-quarantined.md).
Both ask whether a takeover may have dropped an acknowledged write that this replica holds. The lineage shows only that all members had restarted, and only for 4,096 generations.

## Options

None of these was measured. Only the last was built.

| option | objection |
| --- | --- |
| Announce each acknowledgement sooner | It shortens the window, and never closes it |
| Keep the ended waiver in the record as a mark | The next waiver replaces it, a rebuild loses it, and a removal sets none. Each loss of the mark discards data |
| Store the last epoch with an unproven takeover | It needs a new format, and replicas that left earlier would still need their forks |
| Update a fork at each commit while its node follows | The node may have lost any number of activations, and an id cannot show that it is an ancestor of the stored one |
| **Quarantine unless the record has a fork, and let a fork cover one owner's generations** | Chosen. Missing evidence causes a quarantine and no loss, and the stored form is unchanged |

The owner decides at its proof whether it has skipped a node. Reading the waiver at the commit would be too late: the node's answer ends the waiver, even if the node fails again before its writes are loaded.

An inexact proof for which every assigned node answered stores forks. Otherwise each power cut would remove those of replaced nodes, and cause the false quarantine again.

## Consequence

A quarantine after `cluster recover` is now ordinary, since a busy volume often has a write in flight. So `volume resolve` no longer takes the volume over if it keeps the served history. It records the discards, and the gateway erases them.

## Nodes that answered

The first version removed the forks of all nodes if any one was skipped. Seed 810000730 of `power-cut --snapshots --clones` [showed a false quarantine](bugs/answering-replica-lost-its-fork.md).
A takeover adopts the writes of every node that has answered, so only the others lose their forks now.

## Resync targets

A summary has no sequence of a stream, and neither has the reply that a controller gets. Adding one needs a format. But the node already tells whether it had writes to save, so [that reply decides](bugs/waived-target-was-only-saved.md).
An owner stores a resync's origin with its next progress report, and may crash before that. Seed 930000004 of `queues --snapshots` then quarantined a target although nobody was skipped. So a final position also fills in the missing origins.

That still needed the exact origin, and [failed](bugs/unrecorded-stream-falsely-quarantined.md) if the record had an earlier one, or if a read-only owner had sent the stream. What the quarantine needs to know is only whether a takeover has skipped the node since the stream began.
Any origin up to the stream's epoch now shows that. Adding the origins at each commit missed a node that was assigned afterwards (955000121 `power-cut`), so the acquiring swap adds them.
A read-only owner streams only what it has loaded from another replica. If such a write was acknowledged, the skipped member has it too, and the operator has decided about that member.

## Open

In seed 1000959000110 of `power-cut --clones`, a member with an unacknowledged write is omitted by one takeover and skipped by the next. It is quarantined, although the first had an exact proof.
Its fork also covers what the first of those owners may have sent it, so the second must remove it. Keeping one half of that meaning needs a format. Nothing is lost.
