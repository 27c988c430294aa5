# A failed first snapshot limited the volume to 4 TiB

**Found by** a model that tested backups.

**Symptom.** `snapshot create` failed on a read-only volume, or on nodes that the controller did not know to be full. `volume resize` then refused more than 4 TiB.

**Cause.** The controller's request added the snapshot area, and nothing removes an area.

**Fix.** The request only names the area. The owner adds it once the volume is writable and `min_write_replicas` members are not low on space.

Dropping an empty area at a resize would also cover a failure between the owner's swap and its write of the directory. It was not built: a replica that had missed the area's last trims
would serve saved blocks as the volume's new part after a promotion.

**Tests.** `failed_first_snapshot_limits_no_size`, `first_creation_without_replicas_or_space_adds_no_area`.

**Cost.** One more write to etcd for a volume's first snapshot. That snapshot fails on nodes that are close to their margin.

**Open regression.** A model that tested the operator's tools saw it time out with 19 MiB free and a margin of 15 MiB, while the volume was `healthy`.
The owner only knows `is_space_low`, which also holds for nodes that still allocate blocks. The timeout's message now names the requirement.
`first_creation_succeeds_near_the_margin` is the expected failure, and `second_creation_succeeds_near_the_margin` its control.
A fix would add the node's `is_full` to `OwnerReply::Space`. It was not attempted, for lack of time to test a protocol change.
