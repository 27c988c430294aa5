# Two limits of a resync that stay

A model that read the manual's limits listed both as possible losses.

## A resync in place leaves a mixed last copy

It is real: `snapshot_survives_the_loss_of_all_sources_during_a_resync` shows it as an expected failure. If every source is destroyed during a resync, the target has blocks of two
positions, and its promotion damages each snapshot that it held whole before. It needs the loss of every current replica.

Copying the snapshot area first does not help. Streamed writes change blocks from the first moment, and their map pages name pool blocks that are not copied yet. The fix is an undo
file or a reflink of the target, with its own space accounting, recovery and deletion. That was not built.

## A returning block that may be current stays unreadable

This is no loss, and no automatic fix exists. Every current replica has lost the block and its checksum, no region digest matches, and the bitmaps are inexact. Take two runs that differ only in
whether the guest overwrote that block while the replica was absent. Every surviving byte is equal in both, so serving the copy in the first run serves old data in the second.
The resync keeps the bytes in the image, and only makes the block unreadable.
