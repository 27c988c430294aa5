# A restoration destroyed an unchanged map page whose checksum the members had lost

- **Found by:** A model that examined interrupted restorations, in the simulator.
- **Symptom:** A map page and its checksum were corrupt on both members, and an unsaved block on the absent third replica. After its return the snapshot had lost that block for good, although the members held it.
- **Cause:** The [repair in place](restoration-replaced-unchanged-page.md) needs the source's checksum. Without it, ordinary writes replaced the page with explicit entries, and the resync overwrote the last valid page.
- **Fix:** The owner first writes the replica's page, if that replica is exactly at the common sequence, and neither the source's bitmap nor a later write covers the page. A resync accepts the same proof.
  Leaving the page to the resync was rejected: another source's bitmap may be inexact, and the resync would then invalidate the whole page.
- **Tests:** `restoration_keeps_an_unchanged_page_whose_checksum_the_sources_have_lost`, and `restoration_does_not_revert_a_changed_page_whose_checksum_the_sources_have_lost` for the proof.
- **Cost:** One write for each such page. A page that changed after the bitmap's base counts as changed, even if that was before the replica left.

The original suspicion was that the replica's failure during a restoration loses blocks. It did not: 1,234 runs cut the power of that replica or of a source at each step of three kinds of restoration,
with guest writes meanwhile. `restoration_survives_a_power_loss_of_its_holder_or_a_source` keeps every fifth step.
