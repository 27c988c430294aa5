# A rebuild served a snapshot that format 2 had marked as damaged

**Found by** a model that tested upgrades and recovery.

**Symptom.** A partly resynced replica was promoted under format 2, and the volume stayed read-only. After the upgrade, a loss of etcd and a rebuild, its snapshot was `ready` and returned zeros.

**Cause.** Format 2 kept that damage only in the record, and only a writable owner moves it to the directory.

**Fix.** A rebuild stores a promotion that its record lacks as `unknown_damage_epoch`. Earlier snapshots count as damaged if the directory has no copy, which shows that no later format has written it.
Format 2's own rebuild made the same assumption. A marker from a read-only owner would not cover a loss of etcd before that owner.

Seed 561 (`restores`, with snapshots) then showed a promoted replica with the first half of a first creation, and so without a copy. That creation now writes the copy first.

**Tests.** `rebuild_treats_a_snapshot_of_format_2_as_damaged_by_a_promotion`.

**Cost.** If etcd is lost before the volume's first owner after the upgrade, a promotion of an intact replica [damages](rebuild-damaged-intact-snapshot.md) its earlier snapshots too.
