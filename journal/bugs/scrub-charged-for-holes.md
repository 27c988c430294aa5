# A paced scrub of a small volume with snapshots took 45 s

**Found by** a model that tested the core with `resync_bytes_per_second`.

**Symptom.** Scrubs of small volumes with snapshots took over 45 s. In the simulator, a volume with 16 data blocks and 16 snapshots needed 45 s at 1 MiB/s.

**Cause.** Each map is a page followed by a long hole. A scrub verifies the rest of that page's region, and sends up to seven inspections into the hole before the first answer reports its end.
The node charged 256 KiB for each, so about nine tenths of the rate went to holes.

**Fix.** The node refunds the data's cost of an inspection that has found only zeros, as it does for the zero blocks of a pull.

**Test.** `paced_scrub_is_not_charged_for_the_holes_between_the_maps_of_snapshots`.

**Cost.** None known. Each inspection still costs one operation.
