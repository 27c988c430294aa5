# A majority generation was committed after `volume quorum NAME all`

- **Found by:** a model that read the code. It was reproduced in the simulator only.
- **Symptom:** The record changed to `majority` and back to `all` while the owner prepared the majority generation. The head still had the quorum `all`, which is what the command waits for. The owner then committed the majority generation, and kept it until its next commit.
- **Cause:** The owner read `write_quorum` only when it proposed an entry.
- **Fix:** It abandons an uncommitted majority entry once the record selects `all`. A commit that was already sent either precedes the record's change, so that the command sees it, or fails its comparison.
- **Test:** `majority_proposal_is_not_committed_after_the_record_requires_all_members`.
