# A whole-block write to a clone needed the old block

- **Found by:** The simulator, with seed 450074237 of `disk-faults --clones`.
- **Symptom:** A clone without snapshots failed a write of a whole block that was corrupt on every replica.
- **Cause:** The write arrived while the snapshot directory was being repaired. That counts as possibly having a snapshot, so the write began to copy its block, and kept to that after the repair.
- **Fix:** The write cancels that copy once no snapshot can need it.
- **Test:** `write_stops_needing_a_lost_block_once_no_snapshot_can`.
- **Cost:** None.
