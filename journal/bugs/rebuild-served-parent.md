# A rebuild served the parent of a lost generation

- **Found by:** The simulator, and a model that tested histories.
- **Symptom:** After a loss of etcd, `cluster rebuild` served old data. The newest generation was on two replacements that were down.
- **Cause:** That generation shared no node with its predecessors. An empty etcd knows no absent node, so nothing named its members.
- **Fix:** Before a source answers the first request of a resync, it durably records the target, unless that is one of the last three members. A rebuild waits for those nodes. Forbidding such generations was tried and rejected: members whose disks are all full must be able to hand a volume to replacements.
- **Test:** `rebuild_waits_for_replacements_that_continued_without_their_source`.
- **Cost:** One log record and one sync at the start of a copy to a new node. A source without log space refuses such a copy. The promotion of a replica that left long ago is still known only to its own nodes.
