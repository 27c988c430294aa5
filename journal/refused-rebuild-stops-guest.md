# A rebuild that refuses a restored record stops its running guest

- **Found by:** A model that tested the operator's tools. Release 6563faf has it too.
- **Symptom:** With one node down, `cluster rebuild --restored --yes` refused a volume. Its guest then got EIO until a later rebuild succeeded. No data was lost.
- **Cause:** The marked record has the restored epoch, a later version and no owner, so the running owner takes itself for fenced. After a loss of etcd that record is older, and the owner continues.
- **Fix:** None yet. Untried: `adopt_record` could treat a marked record of a serving owner's own epoch as rolled back.
- **Test:** `owner_keeps_serving_after_a_rebuild_refuses_its_restored_record`, an expected failure.
