# A resync target missed another replica's departure

**Found by:** the simulator (seed 90360180 of `--profile space --snapshots` at 91afc3e). A model traced it.

**Symptom:** A resynced replica became the only source, and made a returning replica's current block unreadable.

**Cause:** Its request for the bitmap had overtaken its source's activation of the entry that removed the other replica. The source included a prepared entry's departures only if that entry removed the target itself.

**Fix:** It includes them for every target.

**Test:** `bitmap_for_another_target_has_the_departure_of_the_prepared_entry`.

**Cost:** None.
