# A partial copy of a read-only volume was deleted without a scrub

**Found by:** a model that read the documented limits.

**Symptom:** None was observed. The copy could hold the last valid copy of a block that was corrupt, unread, on the members.

**Cause:** A read-only volume cannot be scrubbed, so the controller skipped the scrub to free the space.

**Fix:** The deletion always waits for the scrub.

**Test:** `partial_copy_of_a_read_only_volume_is_not_deleted_without_a_scrub`.

**Cost:** That space stays in use until the volume is writable, so an operator may have to free other space or add a node.
