# Another owner's writes masked a saved floor

- **Found by:** A model that tested the saved floors on real processes.
- **Symptom:** A gateway crashed, and every disk lost its last write. The controller took a snapshot before the gateway restarted, which then served the old block.
- **Cause:** The takeover compared the floor with the members' present position. The snapshot's writes had reused the lost sequence.
- **Fix:** `classify_floor` compares it with the start of the next owner's first generation. A floor above that start is lost whatever follows. It stays in the record's `saved_floors`, so every owner refuses until an operator gives it up.
- **Rejected:** Exempting a guest's later writes. That guest has read old data, and nothing else would report it.
- **Test:** `gateway_refuses_the_rollback_after_another_owner_has_written`. The simulator's operator promotes after this refusal, as after the earlier one, only if the oracle has excused the loss of that sequence and the lineage shows it.
- **Cost:** A guest that has continued elsewhere on the old data stops when the loss is found. The promotion keeps its later writes.
