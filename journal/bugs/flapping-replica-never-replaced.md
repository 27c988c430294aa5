# A flapping replica was never replaced

- **Found by:** A tester (a model).
- **Symptom:** Behind a link that dropped large packets, a replica was resynced and ejected every 9 s, without end.
- **Cause:** Its timer restarted whenever it was usable once.
- **Fix:** Outages less than a minute apart form a series. A series of three or more that has lasted `node_replacement_delay` causes a replacement, and that replica no longer counts as a substitute while it is briefly in sync.
  At first a long outage counted in full, and a tester showed that two power dips then cut a rack's 12 h to 30 min. Now only its first minute counts.
- **Test:** `replica_that_keeps_failing_is_replaced_although_it_is_in_sync_in_between`, `short_outages_around_a_long_one_do_not_shorten_the_rack_delay`.
- **Cost:** If the cause is at the gateway, a volume gets up to three needless replicas.
