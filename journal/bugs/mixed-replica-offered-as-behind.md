# A partly resynced replica was offered as merely behind

- **Found by:** A model that tested the web page.
- **Symptom:** With the other racks killed during a resync, status offered its promotion with a count of lost writes. Only the preview mentioned the mixed image.
- **Cause:** The owner's report had the replica's position, but not that its content does not match it.
- **Fix:** The report has `is_mixed`. Status, its options and the lineage call the image mixed, give it no count, and list it last.
- **Test:** `mixed_replica_is_not_offered_as_merely_behind`, `partly_resynced_replica_is_called_mixed_and_has_no_count`.
- **Cost:** None.
