# Unaligned trims exceeded the memory limit

- **Found by:** A model that ran stress tests.
- **Symptom:** A gateway grew by 690 MiB for one volume.
- **Cause:** Partial blocks that the owner holds were not charged.
- **Fix:** A request is charged at least a block for each unaligned end.
- **Test:** `unaligned_requests_are_charged_for_their_partial_blocks`.
- **Cost:** Fewer unaligned requests are outstanding.
