# Three rules for a restored etcd

## Problem

Four ways to confirm a record, and a ranking in the rebuild, left four wrong answers:

| case | cause |
| --- | --- |
| A displaced owner committed and read on a restored record (seed 4475834) | Only takeovers confirmed a record. A running owner trusted its swaps and etcd's reads |
| A rebuild reverted a promotion (4017158, 3704984) | It ranked branches by epoch, and epochs repeat after a restore |
| One stale replica and two blank ones were served | `Attested` let witness counters of any age stand in for histories |
| Under a majority, an old copy and a lagging member were served beside a blank one (4739176) | The third member had to answer, but not with a position |

## The rules, and where the design's first wording failed

**1. A gap ends the right to commit.** The design said "to swap", and had the owner acquire the record again.

- Acquiring again stops a working volume if etcd fails between the release and the takeover. Doing it only when a commit is needed leaves `confirmed_term` old
  for weeks, and then a lone survivor is refused. So the owner confirms in place, with `CheckFence` on its open sessions, by the same code as a takeover.
- A swap that keeps the head leaves a restored record unconfirmed, so reports and releases continue.
- "Never act on an outcome from after a gap" is not enough. The swap has landed by then, and the next owner finds a head {A, B} whose members are all
  intact. So the request must not be sent. tonic reconnects inside a call, but polls the body only once it has a connection, and the check is there.
- A commit with an unknown outcome cannot be abandoned after a gap: the lost history may have continued from it on an added member. That owner releases.
- A read of the restored record confirmed a displaced owner's reads. That needs a confirmed record too.

**2. Divergent branches are never ranked.** A branch is dropped only if an owner has quarantined it or the operator names its nodes. Prepared children of one
parent hold no writes, so they are still ordered. A fence or a quarantine that the head does not explain makes the rebuild wait for every node.

**3. A blank or damaged replica confirms nothing.** `NodeSurvey` classifies the answers for owners, status and the rebuild.

- A record without a head has only blank replicas. It needs an answer from every node.
- The target of a first copy counts as intact, or a restart during a move with one dead node would need an operator. Its `stream_acked_sequence` raises the floor.
- A prepared entry matters only to the rule "all members are intact", which now includes its members. That replaced `is_entry_unused`.
- Two of three nodes suffice, although the third could have written with a replacement that the backup lacks. So that confirmation first waits 6 s,
  in which the third node or any witness counter can object. **The witness counters therefore stay**; they also guard the deletion of replicas.
- The rebuild does not fence a committed head's members. No owner can commit while the cluster is marked, and the next takeover fences them.

Under a majority, an old A, a lagging C and a blank B look exactly like an intact A and C. So a power loss that also destroys one disk now needs an operator there.

## Wrong guesses

- One rule seemed to fit new and running owners. General seed 1661 and restores seed 978 left a promoted replica read-only for good: `resolve` had made the others
  blank. A running owner's unbroken fence on its members excludes every unforced successor, and now suffices.
- A restored head that no replica holds (4083052) seemed possible only for generation 1. Any entry that was committed but not activated can be replaced by an
  owner with an older record (305021). The rebuild drops such a head if the operator gives up its members and the floor shows no write in it.
- "All nodes but one" seemed to imply two. With two assigned nodes it let one replica confirm a record (restores seed 7095).
- Every assigned node seemed a possible member of a later generation. But the controller assigns blank replacements during the wait of 6 s, and those then blocked
  the confirmation for good: for two intact members, and for a survivor whose peers were removed. `Assignment::gap_term` now excludes them until the next gap.
  It first excluded them until the next confirmation, but a restore can undo a confirmation: two stale members then confirmed a backup whose replacement had since become a member.
  Delaying the replacement instead would have needed a takeover only to confirm an idle volume's record.
- The test of absent nodes that no lineage names relied on the ranking. Its rolled-back nodes had started a second branch, so the operator now chooses there.

## Model-labelled review

| seed | cause | change |
| --- | --- | --- |
| restores 5039481 | Generation 1 was on two replacements. The three original nodes, all blank, confirmed the restored record before a witness counter could object | A record without a head waits 6 s too |
| general 5005923, with snapshots | A rebuild ends all gaps, so an owner trusted the record that it had read before, and replaced a member's prepared head | The owner first reads the record again |
| restores 5027781 | A delayed fence reached the nodes after the rebuild's survey. Its owner reports a rollback only once, and kept an older record for ever | An owner without its own head ends if that read is older |
| general 5111821 | A node fenced an owner whose successor a restore had erased. The record named the live gateway for ever | After a gap a fenced owner ends with a swap, which marks such a record |
| space 5036701 and three more | A late replica had a size that the restore had lost, and the owner reported a successor | It marks the record. The oracle accepts that only after a lost growth |
| restores 5051095 | The controller took a gateway's short takeover for its own failed attempt | A release in `Starting` is retried |
| restores 5030686 | The oracle checked the backup's report as a new one | Oracle only |
| restores 5012860, with snapshots | The oracle assigned a snapshot to a history by its epoch, and epochs repeat | It compares the owner too |
| restores 5061466 and 5001748 | An unfinished copy knew of a write whose history was lost, so the owner rightly refused | The modelled operator promotes |

## Promotions beside an erased history

| fault | cause | change |
| --- | --- | --- |
| An erased owner without etcd quarantined or resynced a promoted replica | Its record stayed confirmed, because it saw no gap | A read or swap that starts after the replica's answer must find the confirmed record. That covers a member too, whose prepared promotion a write or an entry would replace |
| An unfinished copy forced a second promotion | It named only its epoch, which the promotion repeated, so its `stream_acked_sequence` raised the floor | `stream_generation` names its history. Copies from formats 1 and 2 are still ordered by epoch |
| restores 20000223 | Each refused rebuild raised its fence by one. Delayed requests reached epoch 9, above the rebuilt record's 5 | A repeated rebuild repeats the epoch |
| restores 20034867, with snapshots | A restore erased a promotion that its node had only prepared | The command now fails unless the activation is durable. The oracle resets only for such a promotion |
| restores 20071669 | The oracle took an erased owner's higher epoch for knowledge of the promotion | It compares generations, and checks a displaced owner's resync against that owner's history. It had skipped those |

- Seed 20000223 was first labelled a fault of the oracle, and 20034867 hid one of the command: it reported success once the volume was `unavailable`.
- Marking the record for every prepared promotion after a gap was rejected. A failed promotion and an ordinary restart of etcd would then need a rebuild, which would adopt that promotion.
- The verdict `Pending` cannot stand for "not verified yet": a proof takes such a member for a lost one.
- The first version reported a quarantine before the verification, so an owner that crashed then had recorded one that no disk had. The report now waits too.
- The oracle let any owner repeat an outdated `in_sync` after a restore. Only the backup's own epoch may now.

## An erased commit that no replica has activated

An owner commits the ejection of C, acknowledges a write on A and B, and crashes before they activate the entry. A restore erases the commit. All three nodes are
intact, so they confirm the old head. The confirming owner would adopt the highest position, but the record kept only the confirmation. If A and B failed next, C had
not restarted and proved itself, to that owner or a later one. Four scripted scenarios read or committed old data. The fault was found by reasoning, not by a seed.

| option | result |
| --- | --- |
| Mark the record as outdated | Not built. A torn entry and an ordinary restart of etcd would need a rebuild |
| Raise the floor | Not built. The floor means acknowledged, and only a member of the head can satisfy it. The highest position may be on a joining replica |
| Commit the prepared entry again | Not built. A replica that disproves it may be absent |
| Store the highest position of the entry's members with the confirmation | Chosen. Any replica may supply it, and C suffices once it has been replayed to. The lowest would trust a rolled-back member |

## A release that precedes deferred work

The controller starts an owner only for work that the record shows. Two final records showed none, so a detached volume stayed as it was until its next attachment.

| seeds | cause | change |
| --- | --- | --- |
| general 20640447, 20913906, 20972915 and 20993251, disk-faults 20124788 | The final report did not wait for the verification. It named a replica as quarantined, without the entry that `volume resolve` needs | That replica is reported as behind. Delaying the release would have made it depend on another answer from etcd |
| general 20703644 | The check of suspect blocks starts after a commit, and the release came first. The unverified extents then kept a surplus replica | A commit marks that check as pending, and so does each swap until it starts |
