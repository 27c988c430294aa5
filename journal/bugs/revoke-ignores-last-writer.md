# `migration --revoke` did not know which client wrote last

- **Found by:** a model that tested the clients.
- **Symptom:** It kept a source whose gateway had crashed or whose connection was half-open, and the source's resent write replaced the destination's. It also fenced a suspended destination that wrote last.
- **Cause:** `set_migration_permit` selected writers by their state.
- **Fix:** Under a permit, a gateway forwards writes only while the record names it as the last writing gateway. The swap that names it marks the writers of the previous one.
  Every end of the permit fences the marked writers, and keeps a suspended writer that wrote last.
- **Rejected:** Keeping the last owner, because the destination of a failed migration acquires the volume to read. Keeping only the last writing gateway, because an idle guest has not
  written at its destination. Recording the write afterwards, because a crash would lose the order of an acknowledged write.
- **Tests:** `end_of_a_migration_fences_the_source_of_a_crashed_gateway`, `end_of_a_migration_keeps_a_suspended_destination`, and the two that follow them in `attachments_revocation.rs`.
  `every_end_of_a_migration_fences_an_active_writer_after_whom_the_other_gateway_wrote` covers a takeover, another permit and a rebuild.
- **Cost:** A gateway that acquired the volume for a read needs one read and one swap in etcd before its first write, so that write waits during an outage of etcd.
  A source that is to continue after its destination has written must write before `--revoke`, or be unfenced.

[A later rule](../end-of-a-migration.md) replaced this fix.
