# An upgrade forgets an unfinished deletion

- **Found by:** A model that tested the upgrades on real processes.
- **Symptom:** A node was down during `volume delete` on 0.1.0. After the upgrade its image stays, and `cluster status` advises a rebuild. Later releases are affected if etcd restarts. No data is lost.
- **Cause:** A regression of [the tombstones' generations](restored-tombstone-deleted-volume.md). By reading, an old tombstone has no term and no generations, so it covers no replica after a gap.
- **Rejected:** Applying every old tombstone. A restored one would again erase a revived volume.
- **Fix:** An old tombstone applies if a member of the replica's last generation answers from the same disk without its replica, and no generation is of the present format.
- **Tests:** `tombstone_of_a_released_format_covers_*`.
- **Limit:** If no member has executed the deletion, nothing tells its replicas from those of a revived volume. They are reported as orphans: `cluster rebuild --yes` and `volume delete --force` free them.
