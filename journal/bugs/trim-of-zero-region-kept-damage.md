# A trimmed block still depended on damaged digests

- **Found by** the simulator, with seed 410000593 of `disk-faults`.
- **Symptom.** After damage to both a digest page and a table page, a block that had been trimmed since failed its reads on that replica.
- **Cause.** The cached digests showed that the region was zero, so the trim stored nothing. The stored page was needed again after a restart.
- **Fix.** The trim adds the region to the backlog as blank, if its group has a stored digest page.
- **Test.** `tables::trim_of_a_zero_region_outlasts_earlier_damage_to_the_cached_digests`.
- **Cost.** 18 bytes of backlog for each such region, until its group is merged.
