# Transient read errors on all members leave snapshots damaged

**Found by** a model that tested the core.

**Symptom.** Every read fails with EIO on all three nodes for 6 s, while a new owner loads the snapshot directory and the guest writes.
The snapshot is still refused as `damaged` after the errors end, and after a scrub. No wrong data is served. A volume without a write keeps its snapshot.

**Cause** (inferred from the code). `Loader::poll_catalog` treats an unreadable directory as lost, and lists its snapshots as damaged.
The guest's write then makes the owner replace the intact directory with that list.

**Open.** Suggested fix: distinguish read errors from checksum mismatches, and hold writes while the owner retries the directory read, up to a timeout.

**Test.** `snapshot_survives_transient_read_errors_on_all_members`, an expected failure.
