# The kept replica's snapshot stayed damaged after an upgrade

**Found by** a model that tested upgrades and recovery.

**Symptom.** After the promotion of a partly resynced replica under format 2 and an upgrade, `volume resolve --keep` of the intact side left its intact snapshot `damaged`.

**Cause.** `format_2_damage_epoch` described the discarded history, and the forced commit kept it.

**Fix.** That commit lowers the epoch to the last promotion in the kept replica's own lineage.

**Tests.** `damage_in_a_record_of_format_2_leaves_with_the_discarded_history`.

**Cost.** None.
