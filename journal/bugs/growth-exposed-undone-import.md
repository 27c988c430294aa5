# A growth during the undo of an import exposed the cancelled data

- **Found by:** A tester (a model).
- **Symptom:** After a truncated delta and a concurrent `volume resize`, all 4,096 new blocks had the data of the delta instead of zeros. A late growth by a replaced importer, or one after a damaged base, could do the same.
- **Cause:** The undo skips the blocks past the size that it sees, and the sweep starts at the size that it sees later.
- **Fix:** `VolumeRecord::check_growth` refuses a growth in each state that a sweep must precede the end of. Only the import whose id and epoch the record has may grow the volume.
- **Test:** `volume_does_not_grow_over_the_data_of_an_unfinished_import`, `only_the_running_import_may_grow_a_volume_whose_tail_may_have_data`.
- **Cost:** A volume with a damaged snapshot grows only after that is deleted.
