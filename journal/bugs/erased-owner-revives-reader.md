# An erased owner brought a detached reader back

- **Found by:** A review by a model. A scripted scenario of the simulator reproduced it.
- **Symptom:** After a restore of etcd, a successful detach of a reader and a late takeover from the erased history, the rebuild listed that reader again.
- **Cause:** A node compared unlisted readers by the version of the settings, which repeats after a restore, and not at all if the list had changed.
- **Fix:** The settings have [a chain of the readers' changes](../list-ancestry.md#divergent-labels). A node refuses an owner that lacks its last one, and a rebuild ignores a label that diverges from every member's.
- **Test:** `erased_owner_does_not_revert_the_detach_of_an_unlisted_reader`.
- **Cost:** Up to five versions in the record and the label, in format 7.
