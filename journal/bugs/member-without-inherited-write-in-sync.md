# A member without an inherited write was reported in sync

- **Found by:** The simulator (1000000000590 `majority` at 08364849).
- **Symptom:** A read-only volume returned a crashed owner's last write from two members. Status called the third one in sync, although it had not stored that write. No read was served from it.
- **Cause:** Only a head with a majority quorum could report a following member as behind. That seed's volume requests `majority`, but has `min_write_replicas` 3 and so a head with the quorum `all`. That is why an earlier attempt within the rule for majorities changed nothing.
- **Fix:** Before an owner's first commit, a member is behind until it has stored the inherited writes, whatever the quorum.
- **Test:** `member_that_lacks_an_inherited_write_is_not_in_sync`.
- **Cost:** One more report while a read-only owner replays writes.
