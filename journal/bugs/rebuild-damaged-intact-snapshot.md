# A rebuild marked an intact snapshot of format 2 as damaged

- **Found by:** A model that tested upgrades.
- **Symptom:** A promotion left a volume read-only. Its snapshot was readable after the upgrade, and `damaged` after a loss of etcd.
- **Cause:** Only the record showed that the promoted replica had been intact, and [only a writable owner](format-2-damage-after-rebuild.md) moved that to the replicas.
- **Fix:** Any owner's `Open` makes the replica store `intact_snapshot_epoch`, from the record or from a lineage without a promotion. The rebuild limits the damage to earlier epochs.
  The record's value applies only to a replica that ends in its head, since a restored record or another history may lack a promotion.
- **Tests:** `rebuild_keeps_an_intact_snapshot_of_format_2_after_a_promotion` and `rebuild_follows_the_lost_record_about_a_promotion_of_format_2`.
- **Cost:** One log record for each replica with snapshots.
- **Limit:** If etcd is lost before that owner, the replicas of an intact and of a partly resynced promotion have the same metadata, so both count as damaged.
- **No exact fix exists,** by a reading of 6563faf. A resync keeps its target's lineage and sequence, and installs blocks with valid checksums. Both promotions have the reason `Forced`, whose activation clears
  `resync_epoch` and `is_damaged`. Installed blocks mark the same bitmap as writes. A rule that served the intact snapshot would so serve the mixed one too.
  `rebuild_before_the_first_upgraded_owner_keeps_an_intact_snapshot_of_format_2` stays an expected failure.
