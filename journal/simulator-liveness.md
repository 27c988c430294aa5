# Liveness failures of the seeds, and the checks that had hidden others

## Endless scrubs

An owner that finds an earlier owner's unfinished resync requires a scrub before any deletion. A retiring replica is never resynced, so every
takeover found it again, and each scrub of a detached volume needs a takeover.

| option | result |
| --- | --- |
| Delete `required_scrub_request`, and rely on the scrub before each deletion | Rejected by reading. That scrub may predate the abandoned resync or a rebuild, and a read-only volume's partial copy is deleted without one |
| Discard the surplus scrub at each change of members | Rejected by reading. A slow node that is ejected every few seconds would restart a scrub of hours |
| A scrub records its owner's epoch, and covers the resyncs of all earlier epochs | Chosen. Seeds 4014695, 4040106, 4121135, 4187350 and 4210927 converge |

## A read that waits for an ejected follower

In seed 4010859 no member could read a block, and the read waited for an ejected follower to rejoin. That follower was retiring. Not waiting for
surplus replicas clears the seed, but fails a read whose block is intact, and still waits for a node that stays slow. The follower receives every write
in order, so the read now goes to it once a member has failed.

## Harness faults

- Seed 4208947 expected a retiring replica to stand in for a member without free space. Such a member stays in sync, so the replica stays surplus.
- In seeds 4215841 and 107170 the restored record's head acknowledged on a majority, and had one survivor. The modelled operator judged the newest head instead, and never promoted.

## Weakened checks

| check | strict version | what it found |
| --- | --- | --- |
| Nodes restarted before the final scrub | No restart | No failure in 35,000 seeds. But the reason for the restart was a real fault: a cached table page hid the corrupt stored one from a scrub. A scrub now bypasses the engine's cache. The kernel's page cache can still hide it |
| `crash_cluster` killed the owners first | One command | `local kill` signalled the processes in turn, so an owner could outlive a node. It now pauses all of them first |
| The space scenario freed space before convergence | Only if a fault took all space from a replica that was behind | A replica that missed the writes which filled its peers stayed behind |
| Documented limits in 2% of runs | 1%. Runs without the two disruptions that aim at the limit must converge in 99% | Nothing |

Peers grant their last blocks above the margin to the guest, so a replica that was absent needs about as much as its node has, and a little more
was refused. Its resync may now use half of the margin, but only while a source is low on space too. Without that condition it would spend the margin
of a node that the volume's next write ejects again. Nothing helps if another program takes all free space while a replica is behind.
The scenario's 24 seeds pass without any freed space, but its seed 25 is that case. So it frees space then, and only then.

Its seed 42 shows an open limit: a resync copies preallocated zeros as holes, so the resynced member of a full node refuses their overwrite.

## Minimizing a seed

The disruptions draw from the same random generator as all delays, so removing one would change every later one. Separate generators would have changed all
known seeds. Instead a run records the generator's state at each disruption, and a replay restores it. Timing still shifts, so a failure that needs an exact
interleaving shrinks little: seed 107170 kept 8 disruptions.

## Scrubs that were still pending at the deadline

All three seeds have the fixed rate of 2 MiB/s, at which one scrub of a volume with snapshots takes 3 s. Wrong guesses: the pacer, and the wait for a resync. No scrub had stalled.

| seeds | cause | fix |
| --- | --- | --- |
| 20032159, 20010096 | Each move of a detached volume took two scrubs. The takeover for the first found the retired replica, which looks like an abandoned resync, and required a later request | A pending request satisfies the requirement, since only that owner or a later one can complete it |
| 20009769 | Resyncs took 11 s, a scrub with 1,479 repairs 13 s beside another volume's, and the removal of a replica then needed its own | The check adds the time of one scrub of each volume at the fixed rate, once, if a scrub is pending at the deadline |

Seed 20006985 (`Unavailable`) had several snapshots that blocked a required resync. The status names one at a time, and the simulated operator deleted one after each request's timeout of 3 s.
The deadline expired in the step of a deletion. The volume now has 2.5 s from each deletion, which the restorer's longest pause of 2 s requires.

## A scrub whose inspections time out

A timeout ends the member's session. If writes need that member, the volume becomes read-only and the scrub restarts when the member rejoins, without end.
Keeping the position instead would advance by seven extents a minute. So the third timeout on one node ends the scrub with `replica_count` 0, which counts as no scrub for any deletion.
