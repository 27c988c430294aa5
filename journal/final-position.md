# The position of an owner without a generation

## Problem

A read-only owner serves one member's position P, and cannot commit a generation. An absent member may hold P + 1, a write of the crashed owner.
The [first fix](bugs/late-write-after-a-read.md) stored P in etcd. It still adopted P + 1 when P's holder was gone, after an inexact proof, and after a rebuild.

## The holder is lost

Every remaining member has replaced the block, so its former content is nowhere. A later owner sees the same bytes in two runs: a client has read that block, or only others.
No automatic choice is right in both. These options were judged on paper, and the last two are built.

| option | objection |
| --- | --- |
| Adopt the write, and close the connections | QEMU reconnects, and keeps what it has read |
| Adopt it, and put conflict marks on its blocks | That destroys a valid write in the usual case in which nobody has read it. On a clone it would also mark the copy's neutral writes |
| Store the blocks that were read in etcd | It needs a format and a bound, and a write for each new range |
| **Wait for a promotion** | It needs an operator. But P + 1 is a valid state after a crash, and the client has written nothing since, so a restart of that client loses nothing |
| **The running owner remembers its reads, and adopts writes that touch none** | It does not outlast that owner |

So `cluster recover` cannot proceed without the only member at the final position, as in seed 100 of `power-cut`.

The owner raises the position in the record before any member stores the later writes. In the other order, a crash would leave every member past it. That costs a second load of the retained writes.

## An inexact proof

The skipped node's later write may have been acknowledged, so the first fix adopted it. But a writable volume quarantines that node, and the reads have been answered in either case.
The position is now final, and the node gets no fork, so both paths end alike. A replica or gateway that *knows* of the acknowledgement still voids the position.

## A rebuild

| option | objection |
| --- | --- |
| Take the lowest member that has not restarted | It fails after a restart, and would drop a write that a read has returned |
| Infer the position from the replicas' fences | A takeover that served nothing leaves the same fences |
| Store the position in each replica's settings | It needs a format |
| Commit a generation with one member | A member that returns at P could no longer replace a lost holder |
| **Prepare such a generation, and never commit it** | Chosen. A rebuild already takes a prepared generation for the head, and classifies later writes against it |

Each member prepares its own, so a hung one delays no read, and none can disprove another's. [A full one prepares too](bugs/full-member-served-without-an-entry.md), if no other can.

One gap remains: etcd is lost or restored, and so is every member that has served. The other members never heard from that owner, so their bytes equal those of a run in which the write was acknowledged and nobody read. That run must keep the write.

| option | objection |
| --- | --- |
| The gateway saves the position, as it does an acked one | Nothing that remains names that gateway, so every rebuild would have to wait for all gateways |
| Wait for a promotion whenever a rebuild lacks a member and finds retained writes | No machine that could know more is absent, and the promotion adopts the same write |
| Serve only once two racks have the entry | It ends the reads from a sole member after a crash, and the loss of both disks reopens the gap |

None was built. `rebuild_keeps_the_position_that_a_lost_member_has_served` is the expected failure.

## A restart of etcd

A restore may have erased the commit of any prepared generation, so the confirmation requires its members' position. That can [contradict the final position](bugs/etcd-restart-voided-final-position.md).
Two runs leave the same record and the same entry after P. In one, an earlier owner prepared it and lost the record. In the other, the owner that served at P raised its position, committed the entry and answered reads there, and a restore erased both.

| option | objection |
| --- | --- |
| Prefer the higher position | That was the bug |
| Prefer the final position | It drops a returned write in the second run |
| Ignore entries below the record's epoch | Every takeover after the restore raises that epoch |
| Store the epoch beside the final position | It needs a format, so it protects no cluster before its upgrade |
| **Order the entries by their epochs, and wait if that does not decide** | Chosen. The head's owner never made a position final before a commit, and an entry at P with a higher epoch shows that a later owner has served |

My first version stored both bounds and waited for a promotion as soon as the member that had served was waived. In seed 1000956000287 of `power-cut` that member returned, and the volume stayed unavailable. So the confirmation now waits for it.
A tester (a model) then found two runs with all members and without that entry. The record had the position although its member had died before the entry, or the serving owner confirmed the record from the summary that preceded its own entry.
The record now follows the entry, which adds one log commit to the first read, and the owner updates that summary.

## One replica

A retained write may have been acknowledged, so a read must not return the older block. It may return the write once no takeover can drop it, and `min_takeover_position` ensures that without a cost for writes.

I first did that for any number of replicas. The loss of that one holder then needed a promotion. In seed 157 of `reverts --snapshots`, the holder and etcd were lost, and a returned write was dropped.
A sole member cannot tell a write that all had stored from one that only it has. So the read needs two racks, and `sole_reachable_member_serves_a_block_that_was_acknowledged_just_before_a_crash` stays an expected failure.
The former gateway can tell the two apart, so [its answer](bugs/read-ignored-the-former-gateways-answer.md) ends that wait too.
