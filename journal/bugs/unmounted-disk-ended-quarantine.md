# An unmounted disk ended its replica's quarantine

**Found by:** a model that tested the operator's tools.

**Symptom:** The node of a quarantined replica started on an empty `data_dir`. The volume became `healthy`, and the preview of `node remove` named no risk, although the real disk held the only copy of acknowledged writes.

**Cause:** The owner dropped a node's entry in `quarantined` for any other verdict of that node, without comparing the replica's instance.

**Fix:** Another replica of that node is not resynced, and the entry stays, until `volume resolve` or `node remove --former-disk`. Status says that the former disk should be mounted, and advises no export from that node. The first version left a detached volume degraded after that command, because its last report still said `quarantined` (`blank_replica_needs_a_resync_once_its_former_disk_is_given_up`).

**Test:** `quarantine_of_an_unmounted_disk_ends_only_by_a_command` and `quarantined_replica_on_an_unmounted_disk_is_discarded_as_unknown`.

**Cost:** After a real replacement of that disk, the volume regains the replica only with one of those commands. The quarantine already needed one.
