# Each opening of a snapshot closed the gateway's links

- **Found by:** A model that tested the clients.
- **Symptom:** One backup caused 379 ejections and 116 resyncs of unrelated volumes.
- **Cause:** To [cache the nodes' addresses](idle-snapshot-reader-missed-moves.md), the reader sent `QueryHeartbeat`. A gateway may not send it, so each node closed the link.
- **Fix:** `LinkPool::cache_address` resolves the address, and sends nothing.
- **Test:** `opening_of_a_snapshot_closes_no_link`.
- **Cost:** None.
