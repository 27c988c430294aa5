# The cost of a long lineage

**Problem.** A generation change must cost the same with 4,096 generations as with two. Its messages already did. But a checkpoint shares the lineage,
so the next append copied all 4,096 pointers, and each checkpoint slot then rewrote the whole lineage.

**Decision.** A lineage is a list of shared segments of 64 generations. A slot holds one frame for each segment, and later checkpoints only append the changed ones.

One replica on the simulated disk, three members, a checkpoint after each change. Each time is the median of a run, in the dev profile on a shared machine.

| lineage | prepare and activate, us, three runs | written to the slot, KiB |
| --- | --- | --- |
| before, 2 to 9 generations | 2.2, 2.2, 2.6 | 12 |
| before, 4,096 | 83, 106, 112 | 1,408 |
| after, 2 to 9 | 9.5, 4.0, 4.3 | 12 |
| after, 4,096 | 5.6, 4.2, 5.1 | 40 |

| other option | why not |
| --- | --- |
| Drop the history while all replicas are members | An old disk or an unassigned replica can return, and the rebuild tells branches apart only within the history |
| One frame for the old generations and one for the newest | Frames are contiguous, so one volume's new size moves, and rewrites, all later ones |

**What still grows with the history.** A takeover receives and verifies the whole lineage, as does an owner from a replica that last saw another owner. A blank replica is sent all of it.
Every 33rd checkpoint of a slot rewrites all lineages, with or without a change.

**Absent replicas** needed no change. After 4,098 more generations, a replica that is older than the retained history still copies only its one missed block, from a source that was itself ejected 2,049 times.
