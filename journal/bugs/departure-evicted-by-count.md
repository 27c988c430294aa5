# The fifth departure evicted the first, whose replica then lost a last copy

**Found by** the simulator, in seed 90907385 of `--profile disk-faults` at afc57a4.

**Symptom.** A replica returned while its only source could not read a region. Its resync invalidated blocks that no write had changed.

**Cause.** A bitmap kept four departures. Each disk has had its own since 18fad92, so two nodes that were wiped and left again evicted that of an absent replica.
The source had been resynced, so its base knew only regions.

**Fix.** No departure is evicted. A bitmap has at most one for each disk that has left since its base last advanced.
A bound of 32 MiB came first, and still lost the copy once five departures held millions of scattered blocks. Evicting former disks first was rejected: one that is mounted late needs its departure too.

**Test.** `departures_of_many_later_disks_do_not_evict_an_earlier_one`, and `changes_stay_exact_when_departures_exceed_their_total_size`.

**Cost.** Each such disk takes up to about 10 MiB of memory and of each checkpoint, on the volume's other nodes.
