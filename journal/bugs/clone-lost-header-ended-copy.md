# A lost header ended a clone's copy for good

- **Found by:** The simulator.
- **Symptom:** With the map's header corrupt on every replica, zero blocks were unreadable and the clone never became flat.
- **Cause:** Zero marks were omitted below the cursor, so no lower cursor was safe.
- **Fix:** Marks are written until the clone is flat, and the record of a clone that was created in format 7 says so. Its owner then restarts the copy at block 0. [The design](../clone-cursor.md) has the options.
- **Test:** `clone_becomes_flat_after_the_loss_of_its_header`, `copy_restarts_after_the_loss_of_the_header_and_keeps_a_trim_below_the_cursor`.
- **Cost:** One more write for a trim below the cursor. A clone from format 6, or one whose record was rebuilt, still needs its header.
