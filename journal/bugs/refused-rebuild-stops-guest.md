# A rebuild that refused a restored record stopped its running guest

- **Found by:** A model that tested the operator's tools. Release 6563faf has it too.
- **Symptom:** With one node down, `cluster rebuild --restored --yes` refused a volume. Its guest then got EIO until a later rebuild succeeded. No data was lost.
- **Cause:** The marked record has the restored epoch, a later version and no owner, so the running owner took itself for fenced. After a loss of etcd that record is older, and the owner continued.
- **Fix:** A serving owner treats a marked record of its own epoch like any other rolled-back one. It admits no successor, and the members still hold the owner's fence.
- **Tests:** `owner_keeps_serving_after_a_rebuild_refuses_its_restored_record` and `guest_continues_after_a_rebuild_refuses_its_restored_record`.
- **Cost:** None. Until the rebuild succeeds the owner commits nothing, so the failure of a member stops its writes.
