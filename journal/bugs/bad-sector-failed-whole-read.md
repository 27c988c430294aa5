# One bad sector made a whole read corrupt

**Found by** a model that read the storage code.

**Symptom.** One unreadable sector made a node report every block of the same read as corrupt. Different bad sectors on each replica would so fail a read whose blocks all have a valid copy.

**Cause.** `start_block_read` read each run of blocks with one operation, and gave up the run if that failed.

**Fix.** It then reads each block of the run alone, as the table's reader already did for pages.

**Test.** `bad_sector_makes_only_its_own_block_corrupt`.

**Cost.** One more read for each block of a failed run.
