# An owner that a restore had erased replaced an entry during its commit

- **Found by:** The simulator (seed 90589572).
- **Symptom:** The record named a head that no replica held.
- **Cause:** The erased owner had the higher epoch, and could not reach etcd. It fenced the members, took the prepared entry of the lower epoch for a dead one, and replaced it while its commit was in transit.
- **Fix:** The rule for prepared promotions now covers any prepared child of the head from another owner: before changing that replica, an owner must find its own confirmed record in etcd.
- **Test:** `owner_that_a_restore_has_erased_replaces_no_entry_whose_commit_is_in_transit`.
- **Cost:** One more read of etcd in a takeover that interrupts a generation change.
