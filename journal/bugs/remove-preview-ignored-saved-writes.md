# The preview of a removal ignored files of discarded writes

- **Found by:** A model that read the code.
- **Symptom:** It reported enough replicas elsewhere for the node with the only copy of those writes.
- **Cause:** It looked only at replicas.
- **Fix:** A volume with an unacknowledged file on the node is listed among the last copies.
- **Test:** `file_of_discarded_writes_is_a_last_copy`.
- **Cost:** None.
