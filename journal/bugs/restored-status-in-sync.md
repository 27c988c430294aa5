# A restored record reported a stale replica as `in_sync`

- **Found by:** The simulator, and a model that tested histories.
- **Symptom:** After a restore of etcd, `volume status` showed `in_sync` for a replica that lacked a flushed write.
- **Cause:** The assessment trusted the seal and the report of a record that was unconfirmed after a gap.
- **Fix:** Such a record makes its replicas `unproven`.
- **Test:** `record_from_before_a_gap_shows_no_replica_in_sync`.
- **Cost:** After a restart of all etcd members, each volume is `degraded` until an owner has confirmed its record.
