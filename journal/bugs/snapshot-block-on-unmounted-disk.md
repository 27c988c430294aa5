# An overwrite gave up a snapshot's block that an unmounted disk held

**Found by** a model that tested the core.

**Symptom.** A block was corrupt on two replicas, and the third node started on an empty directory. A write to that block left the snapshot `incomplete` for good, although the real disk returned.

**Cause.** The node counted as asked for the block, and the generation that added its new replica erased every trace of the former disk.

**Fix.** The assignment keeps that disk as `replaced_disk_id` until no block is lost. Such a write waits for it as for an absent node, and the status names `node remove --former-disk`.

**Test.** `overwrite_of_a_lost_block_is_refused_until_an_unmounted_disk_returns_or_is_removed`. The simulator's operator gives up such a disk only after the final write was [refused](write-waited-for-former-disk.md),
the status names a snapshot, and faults explain that no member can read the block.

**Cost.** After a real replacement of a disk, overwrites of a snapshot's lost blocks need that command.
