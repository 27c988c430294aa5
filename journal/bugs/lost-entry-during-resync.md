# A late member's lost entry destroyed a resync target's copy

**Found by** a model that read the dependency check.

**Symptom.** A block was corrupt on both members, and its last copy was unassigned. The owner crashed when only one member had the guest's overwrite and its lost entry.
The copy was assigned again, and its resync began while that member was down. The member then answered, and the snapshot lost the block.

**Cause.** The check before a resync reads the sources. They had no trace of the write, and the stream later applied it without a check.

**Fix.** The copier gives up an unreadable block or page only after a flag in the directory is acknowledged, and clears the flag behind the lost entry. So every proven position
has the flag or the entry. While the flag is set and a replica can still supply writes, the resync of a replica with those snapshots waits, and the status says so.

| option | why not |
| --- | --- |
| Do not adopt the late writes | A later owner adopts them, and the target is no longer intact then |
| Read the block from the partly resynced target | Its copied map pages no longer prove that the block is the snapshot's |
| A flag in the record | The guest's write would wait for etcd, and a restore would erase the flag |
| Delay every resync until all members answer | One failed rack would stop writes |

**Tests.** `lost_entry_from_a_member_that_answers_during_the_resync_is_restored`, `lost_entry_from_a_member_that_answers_a_later_owner_is_restored`,
`removal_or_deletion_ends_the_wait_for_an_unsettled_loss`. The scenarios' set-up now accepts that wait in place of the resync's start.

**Cost.** The overwrite of a lost block takes two more commits, for which other writes wait. A crash between them can stop writes until the absent member returns or is removed.
