# Two limits of a resync that stay

A model that read the manual's limits listed both as possible losses.

## A resync in place leaves a mixed last copy

It is real: `snapshot_survives_the_loss_of_all_sources_during_a_resync` shows it as an expected failure. If every source is destroyed during a resync, the target has blocks of two
positions, and its promotion damages each snapshot that it held whole before. It needs the loss of every current replica.

| option | result |
| --- | --- |
| Pull the pool, the maps and the volume in that order, and omit the damage marker | Built and undone. The snapshot of an idle volume survived. With one guest write before the pulls, it returned that write: the sources had already saved the block, so the stream carried no map page |
| Also withhold the stream until the area is copied | Not built. Writes would wait for the copy. And if a deleted snapshot's slot was reused during the absence, copied and uncopied pages need different directories |
| Mark only the changed blocks as lost at the promotion | Not built. It keeps only blocks that the promoted volume has anyway, or whose page is unchanged |
| An undo file or a reflink of the target | Not built, and the only complete fix. It needs a read before each overwrite, its own space accounting, recovery and deletion, and free space for a resync that needs none today |

No order of the pulls is safe in general. The target's snapshot consists of its directory, maps, pool and unsaved blocks, and during its absence a merge can move entries and reuse their slots and pool blocks.
So some old content must outlive its overwrite, which needs the undo file.

A second review, by another model, built no fix either. It examined two designs without an undo file:

| option | why it fails |
| --- | --- |
| Stage the pulls and the stream, and apply them only once they are complete | It needs the space and the recovery of an undo file. The target could also take no overwrite on a full disk |
| After the promotion, serve each block whose directory, pages and data the resync has not overwritten | It needs a durable set of the overwritten blocks, in the same commit as each. It saves no snapshot whole: a guest's write destroys the old block before its saved copy is pulled |

The loss gives no wrong data. The target serves no snapshot, status calls its image mixed, the promotion's preview names the snapshots, and [its commit](bugs/damaged-snapshot-listed-as-ready.md) lists them as damaged.
Until that commit they stay `ready`, since nothing distinguishes a destroyed source from an absent one.

## A returning block that may be current stays unreadable

This is no loss, and no automatic fix exists. Every current replica has lost the block and its checksum, no region digest matches, and the bitmaps are inexact. Take two runs that differ only in
whether the guest overwrote that block while the replica was absent. Every surviving byte is equal in both, so serving the copy in the first run serves old data in the second.
The resync keeps the bytes in the image, and only makes the block unreadable.
