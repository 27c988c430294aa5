# A corrupt block of a parent failed its neighbors

- **Found by:** A tester (a model).
- **Symptom:** With one block corrupt on two replicas and the third down, a clone's reads of the other 15 blocks of those 64 KiB timed out.
- **Cause:** The cache loads whole units, and that load waited for the absent replica.
- **Fix:** The load of a unit ends with the first round that finds a corrupt block. The read then asks only for its own blocks.
- **Test:** `block_beside_a_corrupt_one_is_readable_while_a_replica_of_the_parent_is_down`.
- **Cost:** Reads of that unit are not cached.
