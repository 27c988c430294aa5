# A rebuild waits for retired nodes, and `--lost-node` ends attachments

- **Found by:** A tester (a model).
- **Symptom:** A node that was drained and removed long ago needs `--lost-node` in each rebuild. With a backup from before the drain, that option also ended the attachments of its former volumes, if their members had restarted. The report claimed that for volumes without any.
- **Cause:** Only etcd stores a removal. And every node that the restored record assigns counted as a possible member of a later generation.
- **Fix:** A member of the restored record's earlier head no longer ends attachments, just as after an empty etcd. The report names the attachments that end, and the command that restores them.
- **Tests:** `node_that_was_retired_after_the_backup_ends_no_attachment`, and the expected failure `rebuild_needs_no_retired_node`.
- **Open:** The option is still needed. The nodes could store removals beside their `known-nodes`. That was not built: a restored etcd would tell them again of a removal whose node has since returned and holds volumes, and the rebuild would then omit it without a question.
- **Kept:** The loss of a member still ends the attachments if another member has restarted. In one run, that restart has changed nothing. In the other, that member was rolled back past a generation with only the lost one, which has a detach and writes that a guest has seen. The remaining replicas are equal in both.
