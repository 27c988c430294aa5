# The fifth departure evicted the first, whose replica then lost a last copy

**Found by** the simulator, in seed 90907385 of `--profile disk-faults` at afc57a4.

**Symptom.** A replica returned while its only source could not read a region. Its resync invalidated blocks that no write had changed.

**Cause.** A bitmap kept four departures. Each disk has had its own since 18fad92, so two nodes that were wiped and left again evicted that of an absent replica.
The source had been resynced, so its base knew only regions.

**Fix.** The count bounded memory, at 8 MiB for each set. The bound is now those 32 MiB, with at least four departures.
Evicting former disks first was rejected: one that is mounted late needs its departure too.

**Test.** `departures_of_many_later_disks_do_not_evict_an_earlier_one`, and `oldest_departures_are_dropped_only_beyond_their_total_size` for the bound.

**Cost.** Small departures stay until the base advances. Five that each hold millions of scattered blocks still evict the oldest.

**Open.** `changes_stay_exact_when_departures_exceed_their_total_size` is the expected failure for that eviction.
