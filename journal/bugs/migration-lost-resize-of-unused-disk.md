# A migrated guest kept the former size of a disk that it had not used

- **Found by:** A tester (a model).
- **Symptom:** A volume grew while its guest was paused, and the guest then migrated. It kept the former size if its queues had had no request.
- **Cause:** The destination announced its size only to a guest whose rings showed a migration.
- **Fix:** It announces the size after the first start of every new device.
- **Test:** `destination_announces_its_size_to_a_migrated_guest`.
- **Cost:** A guest that boots gets one needless configuration interrupt.
