# Snapshots

A running guest's disk could not be backed up. [docs/internals/snapshots.md](../docs/internals/snapshots.md) describes what was built, and [snapshot-damage.md](snapshot-damage.md) the later handling of faults.

## Who copies the old block

| option | for | against |
| --- | --- | --- |
| Each node, at its checkpoint (the starting design) | Guests never wait, and nothing crosses the network | A second kind of file, with its own crash recovery, resync, scrub, repair, lost-block rules and space charges. A resync target lacks the old block when a streamed write arrives |
| The owner, into one full-size sparse range per snapshot | No allocator | 15 TiB hold only about 80 snapshots of 200 GB, and a deletion copies data, which a full disk cannot |
| **The owner, into a pool with one map per snapshot** | Snapshots are ordinary blocks, so all of those mechanisms apply unchanged | The first change of a block waits for a read, and sends three blocks instead of one |

Only the third was built, so the comparison with the first is an estimate. In the simulator, with every disk operation delayed by 5 ms, a write to a saved block took 1 such delay
and a first overwrite took 3. I had expected 2, a read and a commit. The owner does not wait between the copy and the write, which a scenario checks; the source of the third
delay was not found. Copying at checkpoints would take 1. No latency or catch-up ratio was measured on real disks.

The free list is the pool's holes, found with the existing allocation query, so it has no durable state that could be wrong. A reader needs no lineage check, because a snapshot's id
is unique to the write that created it.

## What the tests found

- A new owner queued writes on its outdated record, which lacked the first snapshot, and so changed that snapshot. One seed in 4,000 showed it. Writes are now held until the record is acquired.
- With a hung member, the search for free blocks timed out for ever: only a write ejects that member, and all writes waited for the search. Each search now also trims an empty block.
- A creation past the limit stayed unanswered if the record listed fewer snapshots than the directory.
- An unaligned read from `qemu-img` failed an assertion in the gateway. My own tests had only aligned reads.
- A lost block could not be overwritten although it was saved, because one read fetched it together with its map page.
- No seed caught the planted double trim, so it got a scenario. That showed a record without work between two merges, at which the controller could release the volume.
- The oracle was wrong twice. A block is saved before its write is sequenced, so a failed or in-flight write can be in a diff without a change. And a write from after the request may be in the snapshot.

## A record without the area

A restore of etcd can remove `snapshot_area`. A model-labelled review of the fix for seed 20045672 found it correct for a new owner, and found a second path.

| owner | rule |
| --- | --- |
| New | Each node refuses a descriptor that lacks its replica's area or size, so the record is marked, and the rebuild takes the area from the replicas |
| New, and the record regains the area before a node answers | Writes are held until the owner has committed the head |
| Running | It adopted a restored record with its own name and head once other changes had raised the version, and its writes then changed the snapshot. It now treats that record as rolled back, and keeps saving blocks |

The first and the last rule share `VolumeDescriptor::can_follow`. A node cannot check each write instead, since it does not know whether the block was saved.

## Not done

- **Clones.** A clone needs a durable set of the blocks that its guest has changed. A map in its own snapshot area can be that set, written in the same order as the copier's. Reads of
  other blocks would use `SnapshotReader`, and a paced task would write them. The parent's record must then refuse the deletion.
- The read before a first overwrite is not skipped for holes. [snapshot-map-cache.md](snapshot-map-cache.md) has the later work on first overwrites.
- A creation on full nodes fails after 15 s with a general message.
- The fault runner takes no snapshots.
