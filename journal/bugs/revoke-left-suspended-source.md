# After `migration --revoke`, a suspended source overwrote the destination

- **Found by:** A model that tested [an earlier fix](reset-beside-permitted-writer.md), which caused it.
- **Symptom:** The destination wrote and left, the permit ended, and the source resent an old write.
- **Cause:** The end of a permit fenced a suspended writer only beside an active client.
- **Fix:** The end of a migration permit or of sharing fences every suspended writer.
- **Test:** `end_of_a_permit_fences_a_suspended_writer_whose_successor_has_left`.
- **Cost:** A guest that is suspended at that moment needs `volume unfence`, even if no other client wrote.
