# Nodes polled a full etcd in a busy loop after its restart

- **Found by:** A model that tested the core on real processes.
- **Symptom:** etcd restarted with the alarm NOSPACE. Three idle nodes sent 580 to 1,016 requests a second.
- **Cause:** The gap could not be stored, and each check drew a new id for it. So each node saw a new gap after every check.
- **Fix:** A process keeps the id until it has a new connection or term.
- **Test:** `gap_that_a_full_etcd_cannot_store_keeps_its_id`.
