# One member served an old block after an upgrade and a loss of etcd

- **Found by:** The model that fixed the [single migrated member](single-migrated-member.md). The simulator reproduces it.
- **Symptom:** A disk had lost a write under 0.1.0, and etcd was lost before the members were compared. After the rebuild the other members failed, and that disk served the old block.
- **Cause:** Only the record showed that the volume still needed two members.
- **Fix:** Each generation notes whether the volume had been compared, or needed no comparison. A rebuild waives the second member only for such a head.
- **Test:** `single_migrated_member_serves_nothing_after_a_loss_of_the_metadata`.
- **Cost:** One flag in each generation. After a loss of etcd, a volume without a generation since its upgrade or comparison needs two members until it is compared again.
- **Not fixed:** If format 2 saved the old block for a snapshot, every replica has the same valid copy, and no copy of the lost write remains. Nothing can detect that.
