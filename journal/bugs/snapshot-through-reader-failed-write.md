# A snapshot through a reader's gateway failed the only guest's write

- **Found by:** A tester (a model).
- **Symptom:** A guest's gateway crashed, and a reader's gateway took the volume and created a snapshot. The guest's unanswered write then got EIO.
- **Cause:** The snapshot's own writes counted as another gateway's.
- **Fix:** A generation does not count if its owner had the present list, and that list gives its gateway only readers.
- **Test:** `snapshot_through_the_gateway_of_a_reader_fails_no_write`.
- **Cost:** The write still fails if the list changes before the guest returns, or if that gateway has an idle writer.
