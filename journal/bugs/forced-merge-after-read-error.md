# Read errors during a forced merge destroyed intact checksums

**Found by** a model that searched the code for transient errors that are taken as losses.

**Symptom.** With the backlog above its limit, read errors during one checkpoint left 1,022 of 1,024 examined checksums lost after the errors had ended.
That affects up to 256 MiB of a replica for each merged group. Read errors also postpone the ordinary merges, so they make the backlog grow toward that limit.

**Cause.** A forced merge overwrites each page that it cannot verify with lost entries, in order to bound memory. A page that the disk failed to read counted as wrong.

**Fix.** If a page is unverified after a read error, the forced merge fails the disk. That bounds memory too, and a restart finds the table and the backlog unchanged.

**Test.** `read_errors_during_a_forced_merge_lose_no_checksum`.

**Cost.** A node with a backlog above 128 MiB stops if it can neither read nor recompute a page. If that error is permanent, the disk must be replaced.
