# The status named one blocking snapshot at a time

**Found by** the simulator, in seeds 83004245 (`general`) and 83003456 (`space`) with snapshots.

**Symptom.** A write waited for an absent replica. Deleting the snapshot that the status named did not end the wait: the status then named the next one.

**Cause.** The copier reads only the newest snapshot's map pages, so the owner published only that snapshot.

**Fix.** The retry of such a write also reads the page of each earlier snapshot. The record's `blocking_snapshots` has those that have not saved the block.

**Test.** `status_names_all_snapshots_that_block_a_write_and_no_other`.

**Cost.** Each retry, five times a second, reads one more page for each snapshot.
