# Under a migration permit, the only guest got EIO while etcd was down

- **Found by:** a model that tested an earlier fix, which caused it.
- **Symptom:** The source had left, and the destination's first write timed out.
- **Cause:** The [writing gateway](revoke-ignores-last-writer.md) was recorded only at that write.
- **Fix:** Recording an owner with the only writers in advance left the same error for a second writer. Now [no order is recorded](../end-of-a-migration.md), and an owner forwards every write.
- **Tests:** `sole_writer_under_a_permit_needs_no_etcd_for_its_first_write`, `second_writer_under_a_permit_needs_no_etcd_for_its_first_write`.
- **Cost:** None. A handover needs etcd, as every change of the owner does.
