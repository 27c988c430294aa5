# A resynced source did not know what a majority's other member lacked

- **Found by:** The simulator, in seed 90686697 of `--profile disk-faults --snapshots`.
- **Symptom:** Two members of a majority left in turn. The first one returned to a source that could not read, and its resync made a current block unreadable.
- **Cause:** That source had been resynced before any generation removed the member. It adopted no departure for it, and its own extents of acknowledged writes began only at the end of its resync.
- **Fix:** A source of a majority always adds an unnamed departure with those extents to the bitmap that its target adopts. Every `Advance` with a base limit also starts one, although no member lags yet, since any number of writes can follow.
- **Test:** `first_of_two_members_that_leave_a_majority_keeps_its_unchanged_blocks`.
- **Cost:** Up to 3,072 more extents in the last record of such a resync.
