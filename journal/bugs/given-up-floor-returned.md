# A floor that a rebuild had given up returned after a second loss of etcd

- **Found by:** A model that reviewed [the fix that caused it](restore-hid-saved-floor.md).
- **Symptom:** `cluster rebuild --lost-node` gave up writes, and etcd was lost again before their gateway had deleted its floor. The volume stopped until a promotion.
- **Cause:** Only the record had `min_floor_epoch`.
- **Fix:** Each later generation stores it too. Before the first of those, a second rebuild finds the same replicas as the first.
- **Test:** `floor_that_a_rebuild_gave_up_stays_obsolete_after_a_second_loss_of_etcd`.
