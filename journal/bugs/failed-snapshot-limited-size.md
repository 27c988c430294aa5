# A failed first snapshot limited the volume to 4 TiB

**Found by** a model that tested backups.

**Symptom.** `snapshot create` failed on a read-only volume, or on nodes that the controller did not know to be full. `volume resize` then refused more than 4 TiB.

**Cause.** The controller's request added the snapshot area, and nothing removes an area.

**Fix.** The request only names the area. The owner adds it once the volume is writable and [can allocate blocks](first-snapshot-near-margin.md).

Dropping an empty area at a resize would also cover a failure between the owner's swap and its write of the directory. It was not built: a replica that had missed the area's last trims
would serve saved blocks as the volume's new part after a promotion.

**Tests.** `failed_first_snapshot_limits_no_size`, `first_creation_without_replicas_or_space_adds_no_area`.

**Cost.** One more write to etcd for a volume's first snapshot.
