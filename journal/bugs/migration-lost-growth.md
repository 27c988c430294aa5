# A migration lost a growth of the disk

- **Found by:** A tester (a model).
- **Symptom:** A guest whose volume grew while it was paused, or while its gateway was down, kept the old size after a migration.
- **Cause:** The destination compared the size with what its own QEMU had read, and not with what the guest knew.
- **Fix:** A device announces its size once more if its first queues have had requests. That works with QEMU 10.0. QEMU 7.2 passes on only a size that it has not read itself, so its guest still waits for the next growth or a restart.
- **Test:** `destination_announces_its_size_to_a_migrated_guest`.
- **Cost:** None.
