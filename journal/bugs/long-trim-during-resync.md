# A long trim stalled the end of a resync

- **Found by** a model that reviewed the design.
- **Symptom.** In a unit test, converting a trim of the largest volume to regions took over 0.5 s in each of ten runs. A node does that on its one engine.
- **Cause.** The conversion took one step for each region.
- **Fix.** It takes one step for each run of blocks.
- **Test.** `bitmap::tests::regions_of_a_trim_of_the_largest_volume_are_found_in_one_step`. The same review suspected that a bitmap reply can exceed a frame. `largest_bitmap_reply_fits_a_frame` passes without a change.
- **Cost.** None.
