# A client's reconnection ended the reads of a `majority` volume

**Found by:** a tester (a model).

**Symptom:** Two nodes hung while a write was in flight. The third served reads until the client reconnected, and the next owner then found no proof. A volume also waited for a node that was down before, if its members restarted while its last client disconnected.

**Cause:** Only a release without unanswered writes recorded where the generation ends.

**Fix:** Any other release stores its last write as the head's own fork. A replica with that write has all acknowledged ones, so the proof is exact.

**Test:** `read_only_majority_volume_serves_reads_after_its_client_reconnects`, `restarted_members_with_the_last_write_of_a_release_need_no_other_node`.

**Cost:** None. The volume still waits if no reachable replica has that write: `restarted_members_without_the_last_write_of_a_release_need_no_other_node`. Storing the acked position as the fork would exclude the members that are ahead of it, so that case needs a new field in the record.
