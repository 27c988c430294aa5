# Requests waited for another volume's punches

- **Found by** a tester (a model), and the last three cases by a review by a model.
- **Symptom.** On nodes that were 85% free, a `NO_HOLE` zero write waited until another volume's fragmented trim was freed, and failed with EIO after 30 s.
- **Cause.** Four paths led to such a wait.
  1. Past 1 GiB of charges, a reservation needs a checkpoint and a measurement. No measurement counted while a punch ran.
  2. A checkpoint punched by itself once the set of unpunched blocks exceeded 256 KiB. One trim of a whole volume of 5 TiB exceeds that, and so do 65,000 free ranges.
  3. It also did so whenever space was low, although overwrites need none. All of the node's writers depend on its progress.
  4. A `NO_HOLE` zero write over data needs no space, so the limit of 1 GiB did not apply. One checkpoint could have to zero a whole fragmented volume.
- **Fix.** Only a reservation that does not fit waits for punches, and only until it fits. The set may have 8 MiB. A checkpoint defers its punches unless another program has taken half of the margin.
  A volume's reservations wait while it has 1 GiB of unapplied `NO_HOLE` zeros, so that guest waits instead of the others.
- **Test.** `checkpoint_delays::preallocation_on_an_empty_disk_does_not_wait_for_the_punches_of_another_volume`, `punches::checkpoint_needs_no_punch_after_a_trim_of_the_largest_volume`,
  `punches::checkpoint_needs_no_punch_on_a_node_that_is_low_on_space` and `space::checkpoint_zeroes_a_bounded_range_although_it_needs_no_space`.
- **Result.** One run each, on a loaded machine. The slowest zero write beside the punches took 0.5 s. On ext4 in memory, `scripts/measure-rack-outage trim` gave small writes a p99 of 8.5 ms, and `plain` 5.7 ms.
  Zeroing 8 GiB with 120,000 scattered blocks delayed a neighbor's write by at most 46 ms before and 61 ms after, so only the test shows the fourth path.
- **Cost.** Zeroing existing data with `NO_HOLE` now proceeds at the disk's speed. While a large set is being punched, each checkpoint stores it.
