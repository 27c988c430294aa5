# A start on an empty directory cost the real disk its current blocks

**Found by:** two models that tested the core on real processes.

**Symptom:** Two replicas had lost a region's checksums. The third node started without its disk, and joined as a blank replica. After one write to that region, the resync of its real disk made the last copies of 255 unchanged blocks unreadable.

**Cause:** A departure named only the node, so it ended when the blank disk joined. The next advance of the base would have dropped it too.

**Fix:** A departure names the disk, and ends only when that disk rejoins or the base advances. The base does not advance while the record has lost blocks.

**Test:** `disk_that_is_mounted_late_keeps_its_unchanged_blocks`.

**Cost:** While a volume has lost blocks, its bitmaps grow as they do during a replica's absence. Under `majority`, a departure is then exact only within 3,072 writes of the member's position.
