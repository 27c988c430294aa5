# A refused volume blocked the whole cluster

- **Found by:** A model that tested recovery.
- **Symptom:** Seconds after a rebuild that refused an attached volume, the cluster was marked as outdated again.
- **Cause:** The running owner took the placeholder record for evidence of another rollback.
- **Fix:** A record that is marked as outdated is no evidence.
- **Test:** `owner_of_a_refused_volume_does_not_mark_the_cluster_again`.
- **Cost:** None.
