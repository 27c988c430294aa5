# A restore of etcd during a generation change stopped the volume

- **Found by:** Two models that ran the cluster tests [on a loaded machine](restore-during-ejection.md).
- **Symptom:** A member lagged for 20 ms while etcd was down. After the restore, the guest's I/O waited for the rebuild, although all three members worked.
- **Cause:** An owner with an unsettled commit released the volume at a gap, or closed on an older record, so that a takeover would settle the commit. But a marked etcd admits no takeover.
- **Fix:** After a gap the owner first reads its record, which marks etcd if the record is older. While etcd is marked it keeps serving on the members of both generations,
  as it does during an outage. That is safe for either outcome of the commit.
- **Tests:** `owner_with_an_unsettled_commit_serves_until_the_rebuild`. `restore_of_etcd_during_an_ejection_loses_no_write` now requires progress before the rebuild.
- **Cost:** One read before the release. Writes still wait for the rebuild if a member of either generation stays down.
