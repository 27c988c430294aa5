# Proceeding without a machine

## Problem

In a trial with 10 nodes and 2,000 volumes, one node and one gateway stayed down after a power cut. Recovery took three commands: `cluster rebuild --not-restored`,
`node remove` and `gateway remove`. The removal discarded the node's data when it returned. Status named neither the machines nor, for a volume, its gateway.

The cause of the bad status was duplication. The owner decided with `find_proof`, and the controller predicted that decision with five functions of its own. They had
drifted: the copy took an absent member for one that may still be running, and so omitted the gateway in exactly the case of a dead node beside a dead gateway.

## One function

| option | result |
| --- | --- |
| The owner stores its typed reason, and status prints it | Rejected. A detached volume has an owner only for milliseconds, so the reason is stale as soon as a node starts. Nor does it say what would remain after a waiver |
| The controller asks the nodes for each status | Rejected. It costs three requests for each volume, for every `cluster status` |
| The function takes a few facts for each replica. A refused owner stores them, and the controller assumes the best of any process that no owner has asked | Chosen. The plan is the same function on a copy of the record with the waivers applied |

The assumption can make a plan too hopeful, never a proof: only an owner's own answers prove a replica. So the command waits for the owners' reports, and says what they found.

`classification` and `continuity` remain, as the function's inputs: one replica against a lineage, and the record against its nodes. A rebuild selects a head
without a record, which is another question. Its result passes through the function in the next takeover.

## The waiver

| option | result |
| --- | --- |
| `removed_members`, as `node remove --former-disk` sets it | Rejected. It covers no resync target, lasts past the node's return, and forgets the disk that may hold lost blocks |
| A flag in the node's record | Rejected. Owners read only their volume's record, and the flag would cover volumes whose risk the operator never saw |
| A set of nodes in each waiting volume's record, bound to its head and to etcd's last restart | Chosen. It is one write for each volume |

At first a waiver did not lower `min_takeover_position`, so a node that answered the confirmation with the highest position and then died [still needed `node remove`](bugs/waiver-did-not-cover-a-confirmed-position.md).
A volume that would have no proof even with every waiver gets none, so a later partial return shows its new risk first.

No waiting volume is omitted from the risks. A sealed or never-written one waits only because etcd may have been restored, and then its record proves nothing.

## What went wrong

- **The first version exited with 0 and had done nothing.** Directly after a power cut, etcd renews the leases of the dead processes for 7 s, so the volume looked available.
  The command now probes the named nodes, waits for a named gateway's lease, and counts a volume as pending until an owner has reported since the outage.
- **Treating a waived node like a removed one was not enough.** The first 3,000 seeds of the profile `power-cut` had 107 failures. Many were volumes in the middle of a move: the blank target and the
  dead member were two uncertain nodes, so the record was never confirmed. A later generation needs a node of its parent, so with a waiver only the head's and prepared members now count.
  The others were volumes without a first generation, for which the plan promised a recovery and status named no node, and reads that the harness wrongly expected below `min_write_replicas`.
- **A planted bug that skipped the floor in the proof survived.** The window starts at the floor, so a lower replica is still no reader. The planted bug now erases the floor.

## Result

Six nodes, 1,200 attached volumes, one dead node and one dead gateway, on tmpfs with a debug build and a load average of 93 on 32 cores: 708 volumes waited, and the other 492 were healthy.
The plan took 0.11 s. `--without --yes` took 1.5 s, until every one of the 708 was reported writable. That is one run.
