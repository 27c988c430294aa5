# The oracle checked a group snapshot against the writes before a revert

- **Found by:** The simulator, with seed 741063591 of `reverts --snapshots --clones` at 9bd625d9.
- **Symptom:** `WrongSnapshot`: a sector of the snapshot "was replaced before its request", although the snapshot equalled the replicas.
- **Cause:** An error of the oracle. etcd was lost during a revert, and the rebuilt record accepted a group before its owner had found the revert in the directory. The revert then restored an earlier write, and the group's snapshot rightly had it.
- **Fix:** A group that is not yet ready while a revert writes is checked against the registers at that revert's end. It is still checked.
- **Test:** `oracle_lets_a_group_follow_a_revert_that_its_rebuilt_record_did_not_show` fails with that message under the former oracle.
- **Cost:** None. The product is unchanged.
