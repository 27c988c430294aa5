# A restore of two of three etcd members was no gap

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The third member was partitioned and kept running. Old data was served until the nodes with later writes returned.
- **Cause:** One surviving process proved continuity, even if it was in the minority.
- **Fix:** The cluster record lists the members of each quorum that has answered on connections from after the gap. Another member cannot close that gap, unless the survivors in one survey intersect every quorum.
- **Failed attempt:** Always requiring that many survivors. `write_that_needs_an_ejection_waits_for_the_quorum` and `etcd_member_that_returns_empty_or_old_causes_no_wrong_answer_and_can_rejoin` then failed: a guest got EIO after a loss of the quorum and of one node.
- **Rejected:** A rule within each process. One on the survivor's side of the partition would close the gap.
- **Tests:** `member_outside_a_restarted_quorum_never_closes_its_gap`, and `restart_of_two_members_is_a_gap_and_that_of_one_is_not` on real processes.
- **Cost:** A simultaneous restart of two of three members can be a gap. A volume that then needs a new generation waits for all its nodes.
- **Not fixed:** One member is restored while a second is down, and it forms a quorum with a third that had been partitioned. The daemons get the same answers as in the first test of the failed attempt, which must continue.
  `restart_of_one_member_while_another_is_down_is_a_gap` is the expected failure.
