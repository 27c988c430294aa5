# A snapshot on full nodes stopped overwrites, or limited the size

**Found by** a model that tested backups, and one that read the manual.

**Symptom.** On full nodes `snapshot create` either succeeded, after which overwrites and trims failed with ENOSPC, or failed after 15 s and limited the volume to 4 TiB.

**Cause.** The controller added the request, and with it the snapshot area, whatever space the nodes had.

**Fix.** It refuses the creation, and names the nodes, if fewer than `min_write_replicas` assigned nodes are not full.

A first creation that fails for another reason has [its own entry](failed-snapshot-limited-size.md).

**Tests.** `first_snapshot_on_full_nodes_is_refused_and_limits_no_size`.

**Cost.** None.
