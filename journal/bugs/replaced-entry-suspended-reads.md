# A read-only owner waited for ever for a replaced entry

- **Found by:** The simulator (963001278 `--snapshots --clones` at e702913a).
- **Symptom:** A read-only volume answered no request and started no resync, until another member returned.
- **Cause:** A proposal followed the entry of the final position before the owner had seen that entry's confirmation. The proposal was abandoned, and the owner kept waiting for the replaced entry with its I/O suspended.
- **Fix:** The owner forgets its entries during a proposal, and prepares new ones if it abandons that.
- **Test:** `read_is_served_after_an_abandoned_proposal_has_replaced_an_unconfirmed_entry`.
- **Cost:** None.
