# A snapshot of a replaced history was listed as damaged

**Found by** the simulator, in seed 502005 of `--profile restores --snapshots`.

**Symptom.** A lagging replica without snapshots was promoted, and its empty directory was corrupted before an owner read it. A snapshot that only the quarantined replicas had stayed
in the list as `damaged`, and prevented new ones. No loss of etcd was involved.

**Cause.** The copy of an empty directory is zero, like one that format 2 never wrote, so the directory counted as lost. The loader then marked each snapshot of the record as damaged,
although that list was still the replaced history's.

**Fix.** If the list is unconfirmed and all headers are readable and of one position, a snapshot without a header is dropped. A header is written before its entry and trimmed after it.

**Test.** `corrupt_directory_of_a_promoted_replica_revives_no_snapshot_of_the_replaced_history`.

**Cost.** None. A replica that stopped between a header and its directory still lists that snapshot as damaged if the directory is corrupt.
