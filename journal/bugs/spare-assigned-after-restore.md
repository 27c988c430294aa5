# A volume that refused I/O after a restore got a spare node

**Found by:** CI, in `lone_stale_replica_is_not_served_after_a_restore_that_nothing_detects`.

**Symptom:** The controller sometimes assigned a replacement that had no source.

**Cause:** The restored etcd listed the stopped nodes as registered, so the predicted state was `degraded`, while owners had found those nodes offline.

**Fix:** A record from before a gap gets no replacement while its report is `Starting` or `Unavailable`.

**Test:** `unconfirmed_record_without_a_proof_gets_no_replacement`.

**Cost:** None: a new replica cannot confirm a record.
