# A delayed resync named one snapshot at a time

**Found by** the simulator: seed 312003184 (`disk-faults`, with snapshots), as `Unavailable`.

**Symptom.** The only source had lost a map page that three snapshots needed, and writes needed the resync of the replica that held them.
The status named one snapshot. After its deletion the volume stayed read-only, and the status named the next one.

**Cause.** The restorer repeated the plan of the newest affected snapshot, and never reached the others.

**Fix.** It postpones a snapshot that no method can restore, tries the others, and then starts again. The status names all postponed ones.
A snapshot that depends only on a later lost page is still named only once the first page is done.
The check of a lost directory also stopped at its first snapshot, and now lists all.

**Test.** `status_names_all_snapshots_for_whose_lost_page_a_resync_waits`, `status_names_all_snapshots_for_whose_lost_directory_a_resync_waits`.

**Cost.** The restorer keeps one plan for each affected snapshot.
