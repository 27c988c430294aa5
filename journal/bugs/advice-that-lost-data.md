# Advice and previews hid a loss of data

**Found by:** models that tested the operator's tools and the web page.

**Symptom:** The preview of `node remove` reported no risk for the only current copy. Status advised keeping the shortest quarantined replica. No preview or event named the snapshots that a choice erased.

**Cause:** The removal reused the maintenance check, which skipped stopped nodes. Status took the first quarantined assignment. The preview read no snapshot directory.

**Fix:** The removal has its own list of volumes. Status names the quarantined replica with the latest generation and write, or the nodes to start first. The preview reads each replica's snapshot directory.

**Test:** `previews_and_events_name_the_last_copy_and_the_lost_snapshots`, `resolution_steps_name_the_latest_quarantined_replica`.

**Cost:** A preview reads two blocks per replica, and one per snapshot.
