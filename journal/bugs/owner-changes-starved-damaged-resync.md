# Owner changes starved the resync of a damaged replica

- **Found by:** a model that tested the core.
- **Symptom:** A client reopened a 128 MiB volume every 5 s, with a resync rate of 8 MiB/s. A damaged replica was still resyncing after 125 s. With one connection it took 20 s.
- **Cause:** Each attempt verified the target's blocks from block 0, and each owner starts a new attempt.
- **Fix:** The node keeps the scan's position in memory. The next attempt first rereads the blocks that were corrupt, whose read had not completed, or whose checksum the resync had replaced. The same case now takes 22 s.
- **Why it is safe:** Only recovery marks a replica as damaged, and a restart discards the position. The scan proves only that a block matches its own checksum. Each attempt still compares all checksums with the sources'. A block that becomes corrupt after its verification is found by a read or a scrub, as on any other replica.
- **Rejected:** Advancing the position only past installed repairs. One block that no source can read would stop it permanently.
- **Tests:** `damaged_replica_is_resynced_during_periodic_owner_changes`, and `interrupted_scan_skips_no_corrupt_block` for the reread.
