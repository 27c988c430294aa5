# After a loss of etcd, one member served the old copy of a known conflict

- **Found by:** A model that tested the core.
- **Symptom:** Blocks that were reported as lost were read with old content, after a rebuild and the failure of two nodes.
- **Cause:** Only the record listed the conflicts. The head said that the members had been compared, so the rebuilt record needed no second member.
- **Fix:** A generation counts as compared only if the record lists no conflict, and a new conflict starts a generation.
- **Tests:** `single_member_serves_no_conflict_after_a_loss_of_the_metadata`.
- **Cost:** After a loss of etcd, such a volume needs two members until they are compared.
