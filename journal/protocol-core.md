# The protocol core: where it departs from the starting design

The invariants are those of the starting design. These mechanisms differ. None of the choices on this page was
measured against its alternative; they were made by calculation or by reasoning, as stated.

## Retaining unacknowledged writes

A new owner must replay the highest member's unacknowledged writes to the others, and no absent owner may pin the log.

- *Keep only the extents, and read the data from the image.* Rejected: if two retained writes overlap, replaying the first
  with the second's data gives a replica a position whose content it does not have. Forbidding overlapping writes in flight fixes that
  but serializes a hot block, and Zipf 0.99 sends several percent of all writes to one block.
- *Keep the writes in the replica's state* (chosen). They are shared with the overlay, bounded by the window (4 MiB), and go into a checkpoint like any other field.

A first version started the resync stream at the owner's issued sequence. A replica that had just finished its resync could then
be adopted by the next owner without holding the unacknowledged writes below its position. The stream now starts at the acknowledged
sequence, so the retained writes are always a complete suffix.

## No block lock

The design locks a block from the read of a read-modify-write until it is sequenced. Sequential 512-byte writes would then pay one round trip
each, in series. Instead the block is pinned: fetched once, or taken from the window, and updated by every write that is sequenced meanwhile.
Repair is the same operation with no new bytes.

## No set of streamed blocks

"A copied block never replaces one that the stream has written" suggests a set that grows with the volume. It is enough to track writes since the
target read its own checksums of a region, provided that the source reads no earlier than that and that the target uses a reply only after the stream has
passed the source's position. The second rule also makes the audit counter exact under load: without it, a write in flight looks like a bitmap fault.

## 1 MiB regions, and digests

With 4 MiB regions a dirty region costs 16 KiB of checksums on each side; with 1 MiB it is one table page. For 12,000 scattered writes (a 2 s link drop at 3,000 writes/s, plus
the bits not yet cleared) that is 48 MB instead of about 170 MB on a 200 GB volume, for a bitmap of 24 KB instead of 6 KB. Exchanging a digest per region first makes the audit
of a clean 200 GB volume cost 3 MB of network traffic instead of 800 MB.

Bits are cleared with two sets and one split position, not a sequence number per region.

## One resync slot, not two

The design takes a slot on the source and on the target together. Here only the target admits; the source serves all pulls through its own pacer. That needs no
distributed acquisition, and bounds the same thing, the source's background bytes. The pacer's bound on bytes in flight is per direction: with one bound, two nodes that
resync from each other would each fill it with their own requests and never serve the other's.

## Creation through the coordinator

The design prepares generation 1 and then creates the record, which leaves orphans after a crash and needs its own code. Here the record is created without a head, and the first owner commits generation 1 like
any other. A blank replica is complete only while there is no head, since no write can have been sequenced.

## A member names the replica instance

Found by reading, before any test: a replica that is deleted and then created again by a cut-off former owner has the same node, disk and incarnation, but has lost its
fence. It could have confirmed that owner's reads. The member therefore includes the instance id.

## MessagePack instead of protobuf

prost would need a second set of types with optional fields and integer enums, and conversions for each. serde derives serve the domain types directly; named fields make the stored
formats extensible, and the wire format is versioned in its handshake.

## Corrupt checksums

The simulator only flipped single bits in a table. An independent review overwrote whole entries, and found three faults.

- **A zeroed entry passed for a hole.** A target that had missed the block's first write compared zero with zero, and joined with valid zeros. An export would have done the same.
  A table read now checks each run of zero entries with `SEEK_DATA` on the image, and reads what is allocated there. Comparing with the second member instead would double
  the table reads, and does not help a lone source. Reading the source's data in all dirty regions is what the checksums exist to avoid.
- **"Nearly equal" was applied to the zero checksum**, which is no hash. A blank target kept its zeros against an entry with few set bits.
- **A lost block's placeholder was zeros**, so one more zeroed entry would have made it valid. It is now all ones.

With overwritten entries among the seeded faults, 6 of 150,000 seeds never converged. The source had applied an unacknowledged write, whose block then became corrupt. The stream
gave the target that write, which removed the block from the plan's lost blocks, so each attempt failed on it again. The target now remembers such blocks.

The next review put an entry back to its previous value, as a disk does that loses one sector write. It then equals the entry of a target that missed the same write, and the
target joined with a valid old block. No check on the source alone finds that without reading all data of the dirty regions, so the second member is asked after all, but only about dirty
regions with equal, non-zero entries. The target sends it the digests of the source's checksums, not its own, so the reply is empty and the checksums cross the network once.
A table with a digest tree would also cover a lone source, at the cost of a format change and a second random write for each block. Not built.

## Reads of a read-only volume

The design lets them wait only for a proven replica. The fault runner's seed 3002 then read a write that only one replica had stored, and that the next owner dropped. No promise about
acknowledged writes was broken, but a client saw data go back. Publishing the exposed position would make that replica indispensable, so instead such a read waits. The cost is that it
can fail with EIO, only for blocks with a failed or outstanding write of the same owner. Inherited writes may have been acknowledged, so they are still served.

That rule at first included repairs. A test with read errors on two disks then failed once: the repairs failed those disks, and the reads that had caused them waited. A repair changes no content, so no read waits for one.

## A resync that removed its own witness

A test restores one member from an old copy, and starts it with one intact member. It failed in 2 of 4 full runs. I first blamed an ejection on a slow disk, and lengthened the test's
timeout; it failed again, and that change is reverted. Forty concurrent copies of the test kept the logs. The controller had proved the intact member by the second one's position and started
its resync, and then the gateway took over. A resyncing member was no witness, so the volume waited for the third node.

Its position is unchanged by the resync, and nothing is acknowledged under a head while one of its members resyncs, so it now remains a witness. A damaged one does not, since it may have lost part of its log.
