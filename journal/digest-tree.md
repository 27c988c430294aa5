# The digest tree and the table backlog

## Problem

An independent check reverted 16 blocks and their checksums on one replica. Each old block matched its old checksum, so a third of the reads returned old data,
and a partial write or a move spread it. A checksum shows that a block was written at some time, not that it is the newest.

The same format had to serve two other needs. A resync read one table page for each dirty region, on both sides. And on a 200 GB volume every 4 KiB write dirtied a table page of its own,
which was a quarter of all bytes written.

## Options

None of the rejected ones was built. The figures are calculated, for 20 replicas of 200 GB.

| option | why not |
| --- | --- |
| A sum of entry hashes, updated in place, as the design proposed | An update needs the old entry, so it reads the page anyway. With the page in memory, one XXH3 of it is cheaper than 256 entry hashes, and has no algebra to get wrong |
| Update the table and the digests in place, in one checkpoint | After a crash a page is old, new or torn, and the checkpoint has only the old digest. Recovery would have to trust exactly the pages that were last written |
| All region digests in memory | 61 MB, and 245 MB for one volume of 15 TiB, all read at each start |
| Copy-on-write table pages | A migration would copy 16 GB, and every page needs an address in its parent |
| One journal file for each replica | A third descriptor and a third sync for each replica and checkpoint, and a ring or two files to reclaim its space |
| Merge one whole replica at a time, and reset its journal | 170,000 page writes in one checkpoint that otherwise has 24,000 |
| **A Merkle tree over the table file plus a backlog in memory, journaled in one file for the node** | Chosen |

The decisive property is that the tree covers the file *with the backlog applied*. Merging the backlog into the file then changes no digest, so a torn merge needs no
intent record. Deferring table writes, which I wanted for speed, turned out to be what makes the tree crash-safe.

Under uniform writes, 96 MiB of backlog gives about 1.8 entries for each page at its merge, because a cyclic sweep meets each group when it is fullest. That is 0.46 page writes for each write, in
nearly sequential order, instead of 1. At 1,000 writes/s the backlog takes about an hour to fill, so shorter benchmarks see no merge at all unless they lower `table_backlog_bytes`.

## The price: a page is verified as a whole

A wrong page cannot say which of its 256 entries is wrong. Three rules keep that from costing data.

- The page is first recomputed from the image. Combinations of stored and computed entries are tried too, so a corrupt sector of the table and a corrupt block in one region still leave only that block lost.
- A checkpoint that cannot verify a page does not overwrite it. My first design stored 256 lost entries at that point. A minute of read errors on all three disks would then have destroyed every region written in that minute.
  Now only the region's digest becomes unknown, and the page still verifies against the digest of its last merge.
- A read returns the image's bytes with a lost checksum, so another replica's verified checksum can still prove them current.

## What the existing tests found

- With the newest checkpoint lost, the older slot and the log used to give an intact replica. Now the table may hold entries that the older tree does not cover. I recorded that in the stamp of the merging checkpoint only, and
  `old_or_missing_file_never_gives_a_blended_replica` went back two checkpoints. Every later stamp repeats it now.
- The same test then saw a damage mark disappear after a second crash. I guessed that a rebuilt tree had overwritten an invalid journal segment with equal bytes, and prevented that, but it was not the cause.
  Recovery had taken the evidence from an image's stamp, which it does not sync.

## Lost writes to the other files

| lost or misdirected write to | result |
| --- | --- |
| the log | Nothing until a restart. Then a later batch exposes it, or the node is consistent at an earlier position, like an old disk |
| the watermark | An old watermark marks all replicas as damaged. If the log and the stamps lost their writes too, the newer blocks fail their checksums |
| a checkpoint | The other slot and the log replace it, or the replicas are damaged |
| a journal segment | Nothing until a restart, which marks that replica as damaged |
| a digest page | It is recomputed from the table file |

`lost_misdirected_and_reverted_writes_never_give_old_data` applies each kind to random sets of files, at 5 to 100% of the writes.
