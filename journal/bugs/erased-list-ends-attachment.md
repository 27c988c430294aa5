# An erased list ended a later attachment in a rebuild

- **Found by:** The simulator, with seed 530072720 of `--attachments`, and a review by a model.
- **Symptom:** A rebuild ended a running guest's attachment. An owner from before a restore had reached a node that had missed the attach, or had a rebuilt list.
- **Cause:** Epochs decided which of two divergent lists had ended an entry, and a rebuilt list had no ancestors, so it replaced any other.
- **Fix:** A rebuilt list names the lists that it derives from, and [divergent lists are merged from their common ancestor](../list-ancestry.md#divergent-labels).
- **Test:** `erased_list_on_a_node_that_missed_an_attach_does_not_end_that_attachment`, `erased_list_on_a_member_does_not_end_an_uncommitted_attachment` and `list_of_an_erased_rebuild_does_not_end_a_later_attachment`.
- **Cost:** An erased rebuild can still end an attachment that no generation has followed, as on a read-only volume or in the model of that seed. A node of 0.2.0 that holds an erased list refuses the merged one until it is upgraded.
