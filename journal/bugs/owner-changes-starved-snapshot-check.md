# Owner changes kept a resync from starting

- **Found by:** A review by a model.
- **Symptom:** A returned replica of a volume with snapshots stayed `behind` while clients connected, attached or detached faster than its check.
- **Cause:** Only the owner knew which saved blocks a source had verified, so each owner began again.
- **Fix:** The source remembers its first list of changes for that replica, and the blocks that it has verified. Later lists omit the other blocks of the pool, and a verified page is answered from its checksum. Corrupt blocks are verified again, so each owner finds them. Progress in the record would have needed a format, and a write to etcd in each short ownership.
- **Test:** `replica_with_a_snapshot_is_resynced_during_periodic_owner_changes`.
- **Cost:** As under one owner, a block that decays after its verification is not found. A restart of the source, or a minute without a request, starts the check again.
