# Reads of corrupt blocks stopped all other reads of a read-only volume

**Found by** a model that tested the core.

**Symptom.** With two nodes down, an 8 MiB read of corrupt blocks delayed a read of an intact block by 29 s.

**Cause.** A read that waited for an absent member still counted toward the 2,048 blocks that a volume may have outstanding.

**Fix.** A read counts only while a node has its request. Its next attempt is subject to the limit again.

**Test.** `reads_that_wait_for_absent_members_block_no_other_read`.

**Cost.** None.
