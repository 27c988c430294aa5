# A guest's start needed etcd if its volume had another guest

- **Found by:** A tester (a model).
- **Symptom:** During an outage of etcd, a new guest of a shared volume hung at its driver's start.
- **Cause:** Every other vhost-user attachment counted as the possible source of a migration.
- **Fix:** A new device with unused queues needs no read of etcd, unless its QEMU is incoming or its attachment has an unread log.
- **Test:** `guest_starts_beside_another_one_without_etcd`.
- **Cost:** None.
