# Damaged snapshots, and guests that do not depend on them

A review by another model, and seed 5054, showed that three things were wrong:

- The record's `damaged_epoch` said which snapshots a promotion had damaged. A retried promotion saw a replica that had become intact, and set nothing. A rebuild had to guess, and `resolve` never cleared it.
- Any lost block that saving needed failed the guest's write.
- The search for free pool blocks needed every member, and repeated without a bound.

## Where damage is recorded

| option | result |
| --- | --- |
| A flag in the forced generation | The lineage keeps 4,096 generations, so the flag must move elsewhere anyway. It also changes the generation hash. Not built |
| The owner rewrites the directory after the promotion | A lone replica under `min_write_replicas` 2 takes no write, and serves reads meanwhile. Not built |
| **The node installs a marker as the directory, in the log just before it activates the generation** | Needs no read and no owner. Resyncs copy it, and a resync from another history overwrites it |

The marker discards the entries, since the directory of such a replica is as arbitrary as its other blocks. The next owner lists the names from the record and the headers, and writes them as damaged entries.
A lost directory takes the same path. I first planned the marker at `Prepare`, but a promotion that then fails would have overwritten a block for nothing.

A record of format 2 may mark snapshots that it does not list, so its epoch cannot be converted when it is read. It stays, as `format_2_damage_epoch`, until a writable owner has moved it to the directory.

## Lost blocks

| lost on every member | effect |
| --- | --- |
| the directory | restored from its copy, or from the owner's memory |
| both | all snapshots are damaged |
| a header | restored from the record. Without that too, the snapshot is `recovered-ID` |
| a map page | its 4 MiB are lost, in that snapshot and in earlier ones that have not saved the block |
| a pool block, or an unsaved block of the volume | that block is lost |

Skipping the copy is not enough. The lost block may come back from an absent replica, and the snapshot would then show the guest's new data. So the loss is written first, as `SavedBlock::Lost` or as damaged entries.
That overwrites what an absent replica could have repaired, so it happens only when a write needs it. A merge waits until all replicas are present.

Rebuilding the directory from the record alone is unsafe: the record can lack the newest snapshot, whose map the others need. The copy has no such gap, because nothing uses a change until both blocks are written.
It is in the area's last block, which format 2 kept zero, and a creation adds it, so that a deletion still needs no space.

The record's lost ranges come from a scan of the maps, since only they say which snapshots use a pool block. It runs when the lost blocks change, after a rebuild and after each scrub.
A crash between a `Lost` entry and the next swap leaves that range unreported until the next scrub. Its reads fail either way.

## Free blocks

| option | result |
| --- | --- |
| A durable allocation counter | Format 2 has allocated at random addresses, so the counter would still need a search. It also needs a free list once 10 TiB have been saved. Not built |
| Reading candidates to see whether they are zero | Adds a read of a block for each saved one. Not built |
| **The same query, answered by the first member, and at most 64 misses** | Trusts one member, as a read does. The trim that provoked an ejection is gone |

With one replica paused, a first overwrite of 1 MiB on real processes took 80 ms (one run, debug build, loaded machine). It was reported as 1 to 3 s before.
In seed 5054 the checksums of the simulator's small pool were lost, so no block counted as a hole. Such a pool now gives `Lost` entries, and a pool that is really full gives ENOSPC.

A later seed showed a second wait: the read of a corrupt block waited for an ejected, paused replica, which might have had the last copy. The two invariants conflict there.
After another copy has proved corrupt, the owner's own read now waits for a silent replica only as long as a write waits for a required one: 600 ms or more, and at most an eighth of the I/O timeout.
My first rule was a fixed 500 ms, and only for replicas that writes do without. Three seeds in 6,000 refuted it: an I/O timeout of 500 ms, and members with hung disks, which only a write ejects.

## The oracle

It had accepted any `damaged` snapshot, stopped checking once snapshot metadata was lost, and forgot all snapshots at a promotion. Now damage must match the promotions in the head's ancestry,
a final read must fail exactly where the record reports a lost range, and a promotion keeps the snapshots that its history created. Seeds also promote replicas during their resync, and corrupt one block on every node.

## Two races that seeds found at `79c6086`

**A merge missed a replaced page (seed 20038519).** An empty page of a deleted snapshot had corrupt data on every replica. It was a hole to the merge's search, so the merge ended. A client's write then found the page unreadable, replaced it with lost entries, and so did not save its block. Freeing the slot dropped those entries, and the earlier snapshot returned the new content. A restoration could write such a page too. The copier now reports each page that it writes, and the merge repeats it. Repeating the whole search after each lost entry was rejected without a measurement: continual losses could keep the merge from ending.

**The loader joined two positions (seed 43002121).** A read-only owner read the directory, adopted a late member's deletion, and then read a zero header. It published the snapshot as damaged. The loader now restarts if the inherited sequence has changed. The issued sequence would also restart it after each repair, which changes no content.
