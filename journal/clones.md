# Clones

A cloud creates nearly every disk from an image. With outside tools, thirty disks from a snapshot of 33 MiB took 113 s. [docs/internals/clones.md](../docs/internals/clones.md) describes what was built.

## Which blocks are the clone's own

Only the chosen option was built, so the other rows are counts on paper.

| option | a guest's first 4 KiB write | against |
| --- | --- | --- |
| Copy everything before the clone is usable | 1 write | The creation takes as long as the copy |
| A bit for each block that the clone has (the starting design) | 2 writes, and 4 KiB of map for 4 KiB of data | The copy writes the map too. A crash between the two writes leaves data without its bit |
| The clone's snapshot map as that set | 2 writes | 4 bytes for each block, and the copier would need the parent |
| **A block that is not zero is the clone's. Only zeros need a mark** | 1 write | A read of an unset block asks the clone first, and then the parent. Writes of zeros take two round trips |

The last has a second gain: a map of zeros is valid, so a creation writes nothing, and a lost write of the cursor only repeats work.

## Snapshots of a clone that is not flat

The review proposed to refuse them. That would make a backup job fail for as long as a fleet's copies take. Freezing the map with each snapshot would pin the parent for that snapshot's life.
Instead the copy bypasses the saving of blocks, since it changes no content, and a guest's write has its blocks copied first. One copy then completes the volume and all its snapshots, and a revert needs no special case.

The price is in the reader. Replicas differ in their progress, so a map from one and data from another give zeros. I first planned a separate read of the map, and found that while writing its proof.
Each reply now has both. For a flat clone, the header's checksum suffices.

## No lock between the copy and the guest

A range lock would make a guest wait for a paced read of the parent, which a node may defer for seconds. The copy instead validates at the moment of its write.
A guest's write in between has succeeded, is running, or has failed with an unknown outcome. The first two are visible by block. The third restarts the copy of that chunk, through one counter.

## What the checks found

- An owner decided from its first record whether it needed the layer. Seed 99 of `--clones` started one during a promotion, which made a flat clone unfinished again at the same epoch. That owner would have served zeros. Every clone now has the layer, and the acquired record decides.
- A failed write of a map page failed every request that needed a mark on that page, even one that had arrived after the refusal. Now only the requests whose marks it held fail.
- The restoration of a snapshot's lost blocks read a replica that was behind, and took its unset blocks for zeros. I found that by reading, and the seeds had not. It now has a scenario.
- A deletion that timed out withdrew its request, while the owner could still finish it. A clone created then would lose its parent. The list is now provisional until an owner has published it.
- The deletion of a record did not check the allocation token, so a delayed one could follow a clone's creation.
- The oracle was wrong once. It took a stored zero at a generation's start for a pending trim, where it was the parent's content.

Of 21 planted bugs, the seeds of CI caught 15. The others need a write with an unknown outcome at one step of a fill, or similar, and now have tests of their own.

The oracle does not decode the map, so that it shares no logic with the layer. A stored zero stands for the parent's data unless a client has ever requested zeros there. Clients' reads are checked exactly.

## Pinning

A list of clones in the parent's record would need repair after each crash and each rebuild. The clones' own records are the list, and the allocation lock orders a creation and a deletion.
A restored etcd can lack a clone, so a deletion also asks the nodes. Asking 900 nodes for each of 6,000 nightly deletions would be 5 million requests, so each node process is asked once for each restart of etcd.

## Not done

- The copy does not store what a guest reads, so the same blocks cross the network twice.
- The header of the map has no second copy, unlike the snapshot directory.
