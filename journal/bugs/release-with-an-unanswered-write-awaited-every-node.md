# A volume waited for a node that was already down

- **Found by:** The fault runner.
- **Symptom:** One node was down. The last client disconnected with a write that neither other member had stored, and both restarted. The volume waited for the first node.
- **Cause:** The owner knew its acked position exactly, but the record could state that only for a clean release, which also excludes later writes.
- **Fix:** Such a release stores its acked position as the required one, beside its last write as the final one. A required position that equals the acked position is exact, so one member that has reached it is proven.
- **Rejected:** A new field. It needs format 7, and the two existing bounds say the same.
- **Test:** `restarted_members_without_the_last_write_of_a_release_need_no_other_node`, `member_proves_a_release_with_an_unanswered_write_alone_unless_it_was_rolled_back`.
- **Cost:** A member that returns later with the unanswered write saves it to a file before its resync, since it cannot know that the write was never acknowledged.
