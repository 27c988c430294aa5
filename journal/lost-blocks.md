# Keeping the last valid copy of a block

## Problem

An independent check of 0.1.0 found three ways in which one corrupt block became a permanent loss or an outage.

1. A resync from a source with a corrupt block stored an unreadable placeholder and reported `in_sync`. With three such replicas the controller deleted the absent one that had the block.
2. If the source could not read a checksum, the target replaced its own valid block with the placeholder, whenever the block's 1 MiB region was dirty.
3. The target failed its attempt and asked the owner for a repair. The repair waited for the absent members, the resync waited for the repair, and writes waited for the resync.

The common cause: "this block is lost" was a set in the owner's memory, which neither the controller nor the next owner could see, and the resync acted on it by overwriting.

## Decisions

**A resync never replaces data with anything but a verified block.** If no source can read a block, the target changes only its checksum entry. With the source's checksum, its own data is valid
exactly if it is current, so recovery needs no decision at all. Without one, the changed-block sets decide between keeping the entry and marking it lost.

The first design read the target's block and installed the same bytes under the new checksum, which needed no new log record. The model that wrote the simulator pointed out that a read error on the target
returns zeros, and that those would then overwrite the last copy. `SetChecksums` leaves the image alone.

**The record holds the suspect extents, written no later than the generation that adds the target.** The controller's compare-and-swap is on the same record, so it cannot act on three replicas in sync without
seeing them. At most 32 extents are stored, by closing the shortest gaps. A superset is safe, and the next owner makes it exact again by reading it.

**No replica is removed while the record has extents.** A finer rule would release a replica once it has been resynced and has failed to supply the block. It was rejected: a read error may be transient, and
a block without a checksum may still hold the right bytes for an operator. The price is that a drain waits until the lost blocks are overwritten.

**A scrub does not vote.** With the digest tree, a copy that passes its checksum is what the replica was told to store. Two such copies can differ only through a lost write from before the migration to the
tree, or a fault of memory or software. In the first case a move may have made the old version the majority, which is how 0.1.0 destroyed a correct copy. So the block counts as lost, reads fail, and all copies stay.

## Removed

The check against a second source, the rule for nearly equal checksums and the search for shared holes all compensated for checksums that nothing vouched for. The digest tree replaces the three.

## Not solved

Corruption that nothing has read cannot hold back a deletion. A new replica is verified as it is copied, so this needs the same block to decay on all three members between that copy and the deletion.
