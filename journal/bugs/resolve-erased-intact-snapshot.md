# `resolve` erased the intact copy of an incomplete snapshot without naming it

- **Found by** a model that tested the operator's tools.
- **Symptom.** The kept side lacked 4 MiB of a snapshot that the quarantined side held whole. The preview named no snapshot.
- **Cause.** Every published snapshot that was not `damaged` counted as retained.
- **Fix.** Only a snapshot without lost ranges counts.
- **Test.** `choice::tests::choice_names_unreadable_snapshots_that_it_erases_and_those_that_cannot_be_saved`.
- **Cost.** None.
