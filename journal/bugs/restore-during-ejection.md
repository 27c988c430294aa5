# A test assumed that no commit is unsettled at a restore of etcd

- **Found by:** Two models that ran the cluster tests on a heavily loaded machine.
- **Symptom:** `attached_volume_loses_nothing_across_a_restore_and_a_loss_of_etcd` timed out. The ownership ended 1 s after the restore, and the load waited for a rebuild.
- **Cause:** The logged failure was in the first iteration, after the takeover's commit had settled. A replica that lags for `eject_timeout` (20 ms) starts an ejection even while etcd is down.
  That commit cannot settle on a restored record, and the owner cannot know whether the lost history contains it. So it closes, and the rebuild decides.
- **Fix:** The product is unchanged. The test disables ejections for lag, since no wait can exclude them, and waits until the owner has logged the head's commit. The runbook states the exception.
- **Test:** Its assertions and workload are unchanged. A one-off run that paused a node for 300 ms while etcd was down produced the same gateway log, and lost no write after the rebuild.
- **Check:** A model that did not write the change found the test right and the product short of its promise, so the stall is a known issue.
  `restore_of_etcd_during_an_ejection_loses_no_write` keeps the default timeout. An expected failure for the stall showed it in only 8 of 12 runs, and was not kept.
- **Later:** The [stall is fixed](stall-after-restore.md), and the test has the default timeout again.
