# Paced and concurrent backups failed with EIO

**Found by** a model that tested backups.

**Symptom.** One copy of an old snapshot, or 24 concurrent copies, failed on a healthy cluster at the lowest background rate.

**Cause.** A node told resyncs and scrubs that their reads were queued, but not snapshot readers. Those timed out and asked again, while their abandoned reads stayed queued.
Their 30 s also began before they had a permit.

**Fix.** A node sends `AdminReply::Deferred` every 250 ms for each queued read of a snapshot or an export, unless its disk is hung, and that restarts the timeout. The 30 s
start at the first failed round.

**Tests.** `paced_backup_is_slow_and_complete`.

**Cost.** Four small messages each second for each queued read. A reader leaves a node with a hung disk up to 2 s later.
