# An upgrade forgets an unfinished deletion

- **Found by:** A model that tested the upgrades on real processes.
- **Symptom:** A node was down during `volume delete` on 0.1.0. After the upgrade its image stays, and `cluster status` advises a rebuild. Later releases are affected if etcd restarts. No data is lost.
- **Cause:** A regression of [the tombstones' generations](restored-tombstone-deleted-volume.md). By reading, an old tombstone has no term and no generations, so it covers no replica after a gap.
- **Not fixed,** and not attempted. `cluster rebuild --yes` and `volume delete --force` free the image.
- **Test:** `tombstone_of_a_released_format_covers_its_replica_after_the_upgrade` is the expected failure.
