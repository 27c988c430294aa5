# Owner changes kept a resync from starting

- **Found by:** A review by a model.
- **Symptom:** A returned replica of a volume with snapshots stayed `behind` while clients connected, attached or detached faster than its check.
- **Cause:** Only the owner knew which saved blocks a source had verified, so each owner began again.
- **Fix:** The source remembers the blocks that it has verified, until a write changes them. If another owner lists the same changes before all are read, the list omits the verified blocks of the pool, and a verified page is answered from its checksum. Corrupt blocks are verified again, so each owner finds them. Progress in the record would have needed a format, and a write to etcd in each short ownership.
  My first version also omitted every block that was saved after the first list, and never noticed a check's end. A tester (a model) showed that a second replica with the same position was then resynced without a check, and lost a snapshot's last copy.
- **Test:** `replica_with_a_snapshot_is_resynced_during_periodic_owner_changes`, `only_a_later_owner_of_an_unfinished_check_omits_unchanged_verified_blocks`.
- **Cost:** As under one owner, a block that decays after its verification is not found. A restart of the source, or a minute without a request, starts the check again. Each owner also verifies what was saved since the last one, so a guest that saves blocks faster than the source verifies them still delays the resync.
