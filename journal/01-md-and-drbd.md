# How md and DRBD decide which mirror is current

A mirror that was away returns. Three questions follow: does it hold every acknowledged write, if not then which
blocks must be copied, and does it hold writes that nobody else has? A wrong answer to the first serves old data,
to the second leaves replicas silently different, and to the third destroys data. This entry records how Linux md and
DRBD answer them, before any of mirrorvol's code was measured. The figures in it are calculated.

## md: one counter

Every member's superblock carries an event counter, which advances when the array's state changes. At assembly the
superblock with the highest value describes the array. With a write-intent bitmap, a re-added member is compared with
`events_cleared`, the counter's value when bits were last cleared: at or above it the bitmap still covers the absence,
and below it the member is copied in full.

A counter says how many things happened, not which. Each weakness below comes from that.

1. **A distance of one has two meanings.** Superblocks are written one by one, so a crash leaves healthy members one
   apart, and both the kernel (`++ev1` in `super_90_validate`) and mdadm (`event_margin = 1`) tolerate that. But
   excluding a member is also one event, and writes follow it. The number cannot tell an interrupted update from a missed one.
2. **Equal values do not mean equal data.** Two halves that run separately each count upward, and can meet at the
   same value. mdadm commit `02e7c5b7` detects this from the role tables: each half has marked the other failed. That
   needs both halves present, and the commit says that it covers `--assemble` only.
3. **Values are reused and edited.** `md_update_sb` decrements the counter on some transitions from dirty to clean,
   and `mdadm --assemble --force` raises a stale member's value. Afterwards the metadata has no record of the override.
4. **The bitmap and its validity are updated separately.** A linux-raid thread reports a recovery that cleared bits
   without advancing `events_cleared`. An old disk was then re-added, "recovered" at once from an empty bitmap, and differed.
5. **Equal content is not an invariant.** md(4) explains that a page modified during its write can reach two mirrors with
   different bytes, so a mismatch found by a check may be harmless or may be corruption.

## DRBD: names instead of a count

DRBD gives each span of data a random 64-bit UUID. A primary that loses a peer starts a new one, and remembers the
previous one as the base of that peer's bitmap. A few older UUIDs are kept as history. On reconnection two nodes compare
their sets: my bitmap's base is your current UUID, so the bitmap suffices; your current UUID is only in my history, so
copy everything; we share only an ancestor, so this is split brain; we share nothing, so these are different volumes.

This solves md's second and third problems, since independent histories never get the same name. What remains is that
the name is updated beside the data and not with it, and that two nodes decide alone. The project's own fixes show the results:

| commit | what went wrong | the general fault |
| --- | --- | --- |
| `d42ee2c55` | A new UUID stayed in memory for 5 s. A node that rebooted in that window came back two UUIDs behind and was reported as split brain. | A generation was used before it was durable. |
| `3cb0ba6d1` | Two secondaries lost their primary at different points in its stream. Their UUIDs were equal, so no resync ran. | A generation names a span of writes, not a point in it. |
| `1eac40e06` | A diskless primary lost a peer without starting a new UUID. The stale peer was later accepted as up to date. | The membership changed and the generation did not. |
| `11a8e075e` | A peer with the right UUID was counted as holding writes that it had not received. | The identifier was taken as proof of the data. |
| `b46379422` | Data was written after the activity log update for it had failed. | The intent and the data were separate writes. |
| `415a2c408` | A resync finished while notices of further dirty blocks were in transit. | Completion was not ordered with the write stream. |
| `1353dab53` | An operator resolved an old split brain, and a bitmap with the wrong base was used. The replicas differed but were reported equal. | A bitmap was used without checking its base. |

Three of these date from 2026, so the pairwise rules were still gaining special cases sixteen years after the oldest.
The diskless primary matters most here, because mirrorvol's gateway is one.

## Options

| option | why not |
| --- | --- |
| A counter per replica | It cannot detect divergence, and an operator's override is a required feature. |
| UUIDs with pairwise comparison | Two stale replicas agree with each other. Without a third party, neither knows that a newer generation exists. |
| A consensus log for every write | It answers all three questions, but a majority acknowledgement leaves a write on two of three replicas with no record of which, and the rack that returns after hours still needs a bitmap. |
| **A chain of generations whose head is in etcd** | Chosen. It costs one compare-and-swap per membership change, and none per write. |

## What mirrorvol does

| fault | mechanism |
| --- | --- |
| Interrupted or missed update (md 1, `d42ee2c55`) | Members store a generation as prepared, one etcd compare-and-swap commits it, and only then are writes acknowledged. A prepared entry is either in the head's ancestry or was never used. Distance plays no part. |
| Equal numbers, overrides (md 2 and 3) | A generation's id hashes its parent's id, its members and a nonce. An override is a generation marked `forced`, and the replaced side is quarantined when it returns. |
| Same generation, different data (`3cb0ba6d1`, `11a8e075e`) | Writes are numbered, and a replica's position is a generation and a sequence. Holding the head is not enough: a replica also needs a witness that its disk was not rolled back. |
| Membership without a generation (`1eac40e06`) | A write needs every member of the generation, so the owner cannot continue without a member except through a new generation. |
| Intent apart from data (`b46379422`) | One log record holds the data, its checksums and its position, and implies the bitmap bit. |
| A bitmap with the wrong base (md 4, `1353dab53`) | A bitmap stores its base position. If that does not cover the common position, or a forced generation lies between, every region is compared. |
| The end of a resync (`415a2c408`) | The target receives the write stream throughout, and rejoins through a generation change at an exact sequence. |
| Unequal mirrors (md 5) | The gateway checksums one immutable copy of each block and sends that to every member. |
| Growing special cases | One pure function, `classify_replica`, compares any replica with the head. |

The bitmap's granularity needed a separate decision. At 50 uniformly scattered 4 KiB writes per second, three hours change
about 1.1% of a 200 GB volume's blocks but touch practically every one of its 47,700 regions of 4 MiB. A bitmap as coarse as
md's therefore turns a rack's return into a full copy: 120 TB for 600 replicas, against 1.3 TB of changed blocks. DRBD's 4 KiB
bits avoid that, at 6 MB per peer and volume, and need a second structure, the activity log, to survive a crash.
mirrorvol keeps the coarse bitmap and compares stored block checksums inside the dirty regions.

## What it costs

- A membership change needs etcd. While etcd has no quorum, a healthy volume continues, but one that loses a member stalls.
- Every write waits for the slowest member, until that member is ejected.
- A rollback stays undetectable if it hits every consulted member at once, to a point after the last position published to etcd, while the owner is gone too.

## Sources

- Linux `drivers/md/md.c` (`super_90_validate`, `md_update_sb`), in copies from several releases, and the linux-raid thread on `events_cleared`.
- md-raid-utilities/mdadm: `Assemble.c`, `md.4`, and commit `02e7c5b7`.
- LINBIT/linbit-documentation: `UG9/en/drbd-internals.adoc`.
- LINBIT/drbd: the messages of the seven commits above.
