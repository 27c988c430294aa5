# A restored import mark ended a guest's attachment without a fence

- **Found by:** A model that tested the clients.
- **Symptom:** The guest later attached as a new client, and overwrote its successor.
- **Cause:** The check followed the admission, and its refusal counted as the client's `NBD_CMD_DISC`.
- **Fix:** The attachment manager checks the volume's id and the mark before it changes any entry.
- **Test:** `restored_import_mark_does_not_end_the_attachment_of_a_guest`.
- **Cost:** None.
