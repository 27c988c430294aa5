# The simulator, and what it found

## Problem

The protocol model treats a request and its reply as one step, and has no storage, corruption or
client. The production code needed its own evidence.

## Decisions

**One cluster, three schedulers.** `Cluster` makes no choices. Seeds, scripts and the exhaustive
search drive it, and share one oracle.

**The oracle sees appended records, not only replies.** It keeps each node's durable and unsynced
states, and the content at every position. So a missing sync fails at the next crash and a bad
resync at `FinishResync`, whether or not a client reads the block.

**Regressions are scripts.** Any change to the code changes what a seed does.

**Search reductions.** States for one takeover and one write:

| Search | States |
| --- | --- |
| Every message delayed independently | 611,218 |
| A reply arrives with its request | 12,883 |

Delivering housekeeping messages at once then took the same bounds plus one read from 289,179 to
54,274 states. A state costs about 200 microseconds, spread over cloning and hashing. The binary uses
mimalloc; its gain was not measured by itself.

## Bugs in the protocol

All are fixed, and each has a regression test.

| # | Bug | Effect | Found by |
| --- | --- | --- | --- |
| 1 | Unreadable checksums on both sides of a resync compared equal | A member kept an old block under a valid checksum | Seeds |
| 2 | A block that a resync could not copy got the checksum `LOST` | A returning replica's resync overwrote the last valid copy | Review, then a script |
| 3 | Read retries queued behind a first attempt that waited for the read limit | All reads stalled until the I/O timeout | Seeds with deep queues |
| 4 | A resync waited for a repair that waited for the resync's target as a copy | Read-only for ever | Review and seeds |
| 5 | A resync waited for a repair that needed a writable volume | Read-only for ever | Seeds |
| 6 | Two targets that failed in turn each waited for the other's copy | Read-only for ever | Seeds |
| 7 | A late member extended the window beyond 1,024 writes, which nodes refuse | Read-only for ever | 1 seed in 1,000,000 |
| 8 | A read failed although the block's repair had its content | Needless EIO | Seeds |
| 9 | The first tick after an idle period counted as lag | Ejection up to 20 ms early | Seeds |
| 10 | A file's new stamp could become durable before its blocks | An image and its table from a running node passed for current | 1 seed in 1,000,000 |
| 11 | A half-applied table looked like an unchanged one | With an old log and watermark, later blocks had valid checksums | Review of the fix for 10 |
| 12 | A resync could finish before the damaged stamp was replaced | A crash marked a member as damaged again | Seeds |
| 13 | Replicas damaged before generation 1 waited for a resync source | A new volume was unavailable for ever | Seeds |
| 14 | A change whose only member was silent blocked the classification of a returning one | Unavailable until the link failed | 2 seeds in 60,000 |
| 15 | A blank replica that reported a position was followed | The owner panicked | Mutated messages |
| 16 | An abandoned entry stayed prepared through later writes or a resync | A rebuild would take it for the head, and quarantine a member or find none current | Review, then seeds |
| 17 | A rebuild with only blank replicas in reach succeeded | An empty volume replaced the lost one | Seeds |
| 18 | A rebuild accepted no blank member as evidence against a prepared entry | The head was a generation that was never committed | Seeds |
| 19 | Rewriting an equal frame made a corrupt checkpoint valid again | After a crash, an intact replica was marked as damaged | 1 seed in 150,000 |
| 20 | A full member that lacked an inherited write served reads of other blocks | P3 was broken, with right data | 1 seed in 1,000,000 |

The fix for 4 looked only at open sessions, which left 6. The fix for 5 made 8 reachable.

### Old files (10 and 11)

The fix for 10 syncs the blocks before the stamp. To see whether that closes the whole kind, a test
takes a crash copy after every disk operation of a checkpoint, and combines every subset of its six
files with those from before or after. Without that fix it fails on image plus table. With it, it
still failed on log plus watermark, which is 11.

| Option for 11 | Durable operations per changed replica | Why not |
| --- | --- | --- |
| A pending stamp in both files | 6 | An image's blocks are checked against the table anyway |
| The image's stamp first, as the pending one | 4 | An old image from during a checkpoint is no longer detected |
| All image writes and their sync before the table's writes | 3 | The same, and the two files no longer overlap |
| A pending stamp in the table only (chosen) | 5 | |

The counts are calculated. Their effect on throughput was not measured.

## What the models hid

A model-labelled review compared the daemons with what the simulator assumes, and the system calls
with the kernel's behaviour.

- **A killed process stops writing.** With io_uring it does not: the process exits, and its lock on
  the directory ends, while its direct writes are still in the device's queue (liburing issue 1627
  reports the same for locks on files). A late one could overwrite a batch of the next process. Such
  a write keeps its file open, so each open file now holds a shared lock for which a start waits.
  The overwrite itself was not reproduced.
- **A handshake follows the fence.** The gateway broke this for the client after one whose takeover
  had timed out. It now waits again. There is no test: it needs an etcd that reads but does not write.
- **Recovery reads the device.** On a file system without direct I/O it could read cached pages whose
  write-back had failed. They are now dropped when a file is opened.

## Open

- A rebuild can miss the head if its intact members are down or one was rolled back, and no replica
  that answers has heard of them: 6 seeds in 200,000. Nothing records those nodes, so this is a limit.
- A replica that is promoted on a full disk, before two checkpoints have replaced its damaged files, is
  [damaged again](bugs/promoted-replica-was-damaged-again.md) after a crash.
- The seeds never reach the limit of 4,096 retained generations. Only unit tests cover it.

## Wrong guesses

- A write that a client abandoned took effect after later writes. The simulated gateway had accepted
  requests before it fenced its predecessor, which the real handshake does not. The model now notices
  such a client's departure at once. So that wait in the handshake is a safety rule.
- P3 was first checked when the owner chose a replica. Catch-up writes precede the read on the same
  link, so it must be checked when the node answers.
- Seven planted bugs survived the first pass. Two needed stronger checks (a writable volume's reads
  must be durable; a reported quarantine counts). `bitmap-read-before-stream-start` needed a second
  patch, since streams start at a sequence that every source has. Scripts and the `Unavailable`
  check catch three more.
- `no-floor-check` survived, and the rule looked redundant: the window starts at the floor anyway.
  But without it the owner adopts that floor with no replica behind it, and ends when a member with
  later acknowledged writes returns. A script with two rolled-back members shows that.
- With the 4,000 seeds of the test suite in place of 15,000, `no-bitmap-union` survived. A bug that only
  a late seed catches can survive any change of the code, so those now have scripts too.
- The script for `confirm-by-any-incarnation` passed with the bug. It held back one reply, and the
  confirmation that it meant to test was queued behind that reply.
- A write that timed out behind another volume's backlog (seed 855117 at `ce3d1b1`) looked like a
  fault of the node. The scheduler gave each waiting message an equal chance, so a connection with
  one message lost against one with 700. A real node reads its connections in turn.

## Large runs

`docs/internals/testing.md` has the counts of rare states for the last one.

| Commit | Seeds | Failed | Cause |
| --- | --- | --- | --- |
| `ce3d1b1` | 1,000,000 | 4 | Bugs 7 and 10, one wrong check, and the unfair scheduler |
| `d60f638` | 60,000 | 2 | Bug 14 |
| `bdbc669` | 100,000 | 2 | The limit of a rebuild, which the checks did not know yet |
| `00805de` | 100,000 | 7 | That limit four times, bug 16, and twice a scrub that read a block from the overlay |
| `1f2057c` | 150,000 | 0 | |
| `8de5873` | 150,000 | 1 | Bug 19 |
| `228f4c3` | 600,000 | 0 | |
| `43559ee` | 1,000,000 | 1 | Bug 20 |
| `e9662bd` | 60,000 | 0 | |

Each widening of the faults found more than further seeds did: the rebuild gave 17 and 18 within
12,000 seeds, and 19 appeared only with slower checkpoints and a stricter check of damage marks.

## Exemptions that are still too wide

A model-labelled review found that several exemptions, added while [a million seeds](simulating-last-copies.md) were failing, excused more than their cause.
They were narrowed after the last of those runs, so its count of 13 failures is likely too low. These remain:

- A recovered replica may be damaged if any block that held data has become unreadable. Only a direct write that is still in the log justifies that, but the oracle cannot see which writes are direct.
- After a restore, the check that a reading node holds the head is off, since epochs repeat. The returned data is still checked. So is convergence, but not availability with faulty nodes, nor `FalseQuarantine`.
- A forced promotion on a restored record can reuse an epoch, and a later rebuild then prefers the history that it was to replace. That is no longer excused, and the product is not fixed:
  the promotion should exceed every reachable epoch. It occurred once in the first million seeds.
