# A snapshot listed a block as lost that a joining member held

- **Found by:** The simulator: seed 94824404 (`disk-faults`, with snapshots), as `WrongSnapshot`.
- **Symptom:** The only member's block was corrupt while the commit of a second member was in transit. The record listed the block as lost for the snapshot, although that member then repaired it.
- **Cause:** The read for a repair waited only for the members of the owner's last known head, and its failure marks the block as lost.
- **Fix:** It also waits for the followers that an unanswered commit adds.
- **Test:** `snapshot_lists_no_loss_of_a_block_that_a_joining_member_holds`.
- **Cost:** Such a repair waits for etcd's answer.
