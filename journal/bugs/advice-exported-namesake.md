# The advice to save a lost snapshot exported another one of that name

- **Found by** a model that tested the operator's tools.
- **Symptom.** The preview advised `volume export` for a snapshot that only a quarantined replica had. The export succeeded with the kept side's snapshot of that name.
- **Cause.** One sentence covered all lost snapshots, although only published ones can be exported.
- **Fix.** The advice selects by id, and says which snapshots no command can save.
- **Test.** `choice::tests::choice_names_unreadable_snapshots_that_it_erases_and_those_that_cannot_be_saved`.
- **Cost.** None.
