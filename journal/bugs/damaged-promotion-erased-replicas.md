# The promotion of a damaged replica erased the intact ones

**Found by:** a model that tested recovery.

**Symptom:** A replica that had lost its image was promoted. The two intact replicas returned, counted as behind, and were overwritten with zeros.

**Cause:** Classification compared positions only. A damaged replica keeps its position without its content.

**Fix:** The forced generation records that its replica was damaged or partly resynced. Every replica with an earlier history is then quarantined, and the preview lists it. The simulator's oracle rejects a resync or deletion of such a replica.

**Test:** `promotion_of_a_damaged_replica_quarantines_the_intact_ones`, `keeping_a_damaged_replica_discards_an_intact_one_at_its_position`.

**Cost:** Such a promotion needs `volume resolve` afterwards, and the volume is read-only until then unless it has spare nodes.

**Later:** A model that tested this fix found that `volume resolve` then previewed a loss of exactly 0 writes. The preview and the lineage now give no count, and warn (`loss_after_an_incomplete_promotion_is_unknown`).
