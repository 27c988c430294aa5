# In an outage, each checkpoint rewrote every bitmap

- **Found by** a tester (a model).
- **Symptom.** Each checkpoint wrote 5.3 MiB for each degraded volume of 200 GB with 1.6 million scattered changes, which is 107 MiB for a node with 20.
- **Cause.** A replica's frame holds its whole bitmap, and every checkpoint wrote every frame.
- **Fix.** In format 7, large sets go into a [base frame](../incremental-bitmaps.md) that a slot keeps, and the replica's frame has only the difference. In every format, a slot keeps the unchanged frame of an idle replica with large sets.
- **Test.** `bitmaps::checkpoints_store_only_the_changes_of_a_large_bitmap_once_the_format_permits`, `bitmaps::large_bitmap_survives_a_power_loss_at_any_point`
  and `checkpoint_delays::cost_of_a_checkpoint_does_not_grow_with_the_unchanged_bitmap_of_a_degraded_volume`.
- **Cost.** Memory for a second copy of such a bitmap. Disk version 6. A cluster of format 5 or 6 still rewrites the bitmaps of the volumes that are being written.
