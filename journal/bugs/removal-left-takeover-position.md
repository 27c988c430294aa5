# The advised removal did not end a volume's wait

**Found by:** the simulator (seed 20008435 of `--profile space` at 058cbd2).

**Symptom:** etcd restarted during a generation change, and the only replica with the last write failed after the confirmation. Status advised `node remove`, but the volume stayed unavailable after it.

**Cause:** `min_takeover_position` held only the highest position, and not the replicas that had it.

**Fix:** The record keeps each of those replicas' sequences, and a takeover needs the highest one that no operator has given up. A position that format 3 stored has none, and still needs a promotion.

**Test:** `removal_of_the_only_member_of_the_erased_generation_ends_the_wait` and `removal_of_one_member_of_the_erased_generation_leaves_the_other_required`.

**Cost:** None.
