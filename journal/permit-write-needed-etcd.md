# Under a migration permit, the only guest got EIO while etcd was down

- **Found by:** a model that tested an earlier fix, which caused it.
- **Symptom:** The source had left, and the destination's first write timed out.
- **Cause:** The [writing gateway](revoke-ignores-last-writer.md) was recorded only at that write.
- **Fix:** An owner that has the only writers is recorded at once, unless the other gateway has written after them.
- **Test:** `sole_writer_under_a_permit_needs_no_etcd_for_its_first_write`.
- **Cost:** One swap. While both gateways have a writer, that write still needs etcd.
