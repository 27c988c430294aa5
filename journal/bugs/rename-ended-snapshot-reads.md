# A rename of a volume ended the reads of its open snapshots

- **Found by:** A tester (a model).
- **Symptom:** The reads of an open connection failed after `volume rename`.
- **Cause:** The gateway watched the volume's name, and took its absence for a deletion.
- **Fix:** It looks for the volume's id before it concludes that, and watches the new name. A reload's successor does the same.
- **Test:** `connection_to_a_snapshot_outlasts_a_rename_of_its_volume`.
- **Cost:** A rename or deletion costs each open connection one listing of the volumes.
