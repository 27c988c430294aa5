# A group snapshot failed on a slow etcd, or left its snapshots

- **Found by:** A review by a model.
- **Symptom:** Every attempt failed if two writes to etcd took over 45 ms. A command that failed after its commit left `unconfirmed` snapshots for the operator to delete.
- **Cause:** The hold had a fixed timeout, and nothing undid a commit.
- **Fix:** Each expired hold quadruples the timeout of that group's next one, up to 1 s. A command that has not begun to confirm its snapshots requests the deletion of all of them.
- **Test:** `group_is_created_although_etcd_is_slower_than_the_first_hold`, `command_that_fails_after_the_commit_leaves_no_snapshot`, `command_fails_unless_every_owner_confirms_its_snapshot`.
- **Cost:** While etcd is that slow, a group pauses writes for longer than 50 ms. Only a round trip within the holds proves that they overlap, so no attempt can be shorter than one.

A loss or restore of etcd, or a promotion, during the command can still leave `unconfirmed` snapshots on only some volumes. One owner cannot tell a restored request from one whose requester has died.
A controller could delete such a partial group, but only by trusting records that a restore has made doubtful, and a promoted replica can hold a once confirmed snapshot as unconfirmed. So an operator deletes it.
