# A resync from full members dropped the last copy of a write

**Found by:** a model that read the code of resyncs. A scenario then reproduced it.

**Symptom:** Two members were rolled back and full, and only a resync target had the last acknowledged write. The new owner loaded that write, started the target's resync again, and crashed. The next owner served the old data.

**Cause:** The start of a resync clears the target's retained writes. It waited until the writable followers had them, and so did not wait if every follower was full.

**Fix:** It also waits while no follower has them, unless the owner or a member that has not restarted shows that they were never acknowledged.

**Test:** `resync_from_full_members_waits_until_they_store_the_writes_of_the_target`.

**Cost:** After a crash of the owner and of all members, such a resync waits until a full member has space or a new replica has the writes.
