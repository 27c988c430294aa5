# One surviving etcd member hid a restore

- **Found by:** A review by a model.
- **Symptom:** One member was restored while a second was down. It formed a quorum with a third that had been partitioned, and old data was served.
- **Cause:** The connection to that third member counted as proof that etcd had not restarted.
- **Fix:** Only survivors that intersect every quorum dismiss a restart, and the exception is deleted. So that an ordinary election does not count as one, a survey waits for a second survivor.
  At first it only repeated its 100 ms, and a tester showed that one slow member then turned the loss of the leader's rack into a restart.
- **Test:** `restart_of_one_member_while_another_is_down_is_an_etcd_restart`, as a unit test and on real processes. `loss_of_the_leader_is_no_etcd_restart_although_one_survivor_answers_slowly`.
- **Cost:** Two members that are down at once now count as an etcd restart, even if one of them only starts. The volumes of a dead node then wait for it or for `cluster recover`, as [the first attempt](partial-restore-unnoticed.md) found.
  Its two tests assumed the unsafe answer. One now loses the quorum by a pause, and a variant with a crash requires the wait. The other waits until the new member serves.
- **Failed attempt:** Letting a running owner confirm its record whenever fewer than `min_write_replicas` of its nodes lack its fence, and repeat its unsettled ejection.
  `serving_owner_waits_for_an_absent_member_after_an_etcd_restart` then lost a write, which a successor had acknowledged on the absent member and on a replacement that the restore erased.
