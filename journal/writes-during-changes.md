# Writes during a generation change

**Problem.** No write was sent from a proposal until its commit was answered. With 900 nodes on one machine, adding a member took 73 ms at the
median and 436 ms at p99, which was the write p99 of a rack's resync. A commit that etcd did not answer stopped writes for as long, with all replicas working.

**Decision.** The entry travels in the write stream, and a write is acknowledged on the quorums of the head and of the entry until the outcome is known.
It rests on one fact: an owner's writes have one order, and its generations only divide that order. So a new owner, whose position a late member can still raise, sends nothing early.

| question | option | result |
| --- | --- | --- |
| An ejected replica gets writes past the entry's start | Let classification forgive a fork between two generations of one epoch | Not built. Epochs repeat after a restore, and proofs, bitmaps and the rebuild each use the fork |
| | Send the entry to every follower, as a member or not | Chosen. No position passes an entry without holding it, so classification and proofs are unchanged, and `AppendGeneration` is deleted |
| A torn entry stays prepared, since a write no longer drops it | Let the rebuild raise the floor to the highest position | Not built. Only one replica would then be provable |
| | An `Abandon` record, before which later writes do not count on that replica | Chosen. Otherwise the rebuild selects the entry, and its new member proves itself without an acknowledged write |
| How to wait for `Abandon` | A fourth membership state | Not built. A replica that hangs after its last write would show no lag, so a guest at depth 1 would wait for ever |
| | Lower the replica's confirmed sequence | Chosen. The quorum rule and the failure detector need no new case |
| The new member has up to 8 MiB of backlog and `FinishResync` ahead of the entry | Propose once `FinishResync` is durable, or after 2 s | Chosen. The wait is skipped while writes cannot be acknowledged, or a member is slow |
| A connection breaks during an unsettled commit | Resume the same node process, with the entry at its place in the stream | Chosen. A restarted node is a member of neither generation, so it waits for etcd |
| The read that probed etcd before each change | Skip it if the entry's members are a subset of a head that needs all | Chosen. Such a commit stops no write, and an ejection saves one of its two etcd round trips. The read stays if the last swap was slow: without it, pauses of 100 ms beside an etcd of 300 ms cost 368 generations in 30 s instead of none |

**What else had to change.** An activation keeps the retained writes after the entry's start, which a successor replays. In the rebuild, later writes disprove an entry only on a
replica that lacks it, and an entry counts only if one of its members holds it. A log of format 1 or 2 is replayed with the old meaning of a write.

**The oracle** checked a commit as a read of the entry's first image at the time of the commit, which later acknowledged writes now precede. For an entry of the head's owner that read
now starts at the first prepare. The check that every acknowledged write is on the new members is unchanged, and each image after the entry is compared under both generations.

**Wrong guesses.** Abandoning every entry alike also erased a torn generation 1, the only trace from which a rebuild restores a volume that was never written. The seeds that end without any history rose from
215 to 244 of 25,000. Only an entry that writes may follow is abandoned now. Snapshot operations ran whenever writes were sequenced, and then retried their queries without end while a dead member was ejected.
A scrub had to wait for a replica between its resync and its addition. Waiting for every healthy follower outside the head also waited for surplus replicas, which never join: 5 of 4,000 seeds.

**Cost.** Writes are sent during the ejection of a dead member. If etcd fails at that moment, a read that overlaps one of them waits with it.

**Search.** It gained restores, rebuilds, crashes of the owner, and a start at the proposal. It found one fault: a joining replica had the highest position, and its resync began before the
sources had that write, which failed the bitmap audit. Such a resync waited only for members of the head.

| bounds that pass | states |
| --- | --- |
| `--start joining --writes 1 --crashes 1`; with `--majority` | 394,085; 15,714 |
| `--start joining --writes 2 --rebuilds 1 --link-failures 1` | 289,380 |
| `--start joining --writes 2 --restarts 1 --metadata-timeouts 1` | 294,455 |
| `--start one-behind --writes 1 --restores 1 --restarts 1` | 300,442 |
| `--writes 1 --link-failures 1 --crashes 1` | 104,597 |
| `--writes 1 --quorum-switches 1 --takeovers 1` | 660,896 |

`--start joining --writes 1 --takeovers 1`, where both owners run, did not end in 200 s on 8 cores.

**Full sources.** That wait excludes full sources, which take no writes. Seeds 20087332 and 20119769 of the space profile resynced such a replica with a common sequence that the source
had not reached, so neither bitmap covered the target's later writes and the audit failed. The plan's common sequence is now at most the stream's start, which every source holds.
