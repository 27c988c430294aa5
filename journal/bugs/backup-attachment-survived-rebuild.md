# A displaced client in a backup survived the rebuild

- **Found by:** A model that tested the clients.
- **Symptom:** After `cluster rebuild --restored`, a client that another gateway's had displaced overwrote its successor.
- **Cause:** Only epochs showed the rebuild that a record had missed an owner. A takeover before the detection of the restore had raised the record's epoch to that owner's.
- **Fix:** A later generation by an owner that the record does not name shows it too. The rebuild then treats the record's epoch as outdated, also in a gateway's cache.
- **Test:** `rebuild_fences_the_clients_of_a_backup_whose_epoch_was_raised_after_the_restore`.
- **Regression:** The missed owner's clients were [fenced as well](missed-owner-fenced-after-takeover.md).
