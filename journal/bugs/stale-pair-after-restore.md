# Two stale replicas were served after a restore of etcd

**Found by:** a model that recorded and checked histories on real processes.

**Symptom:** A volume had continued on one member and a replacement. After etcd's directory was restored, the two former members started alone and served old data.

**Cause:** Two intact replicas confirmed a record from before a gap once the third had been absent for 6 s.

**Fix:** A new owner confirms a record only when every assigned node has answered or was removed. A blank member on another disk has not answered.

**Test:** `stale_pair_is_not_served_after_a_restore`, `two_members_confirm_a_record_only_once_the_third_answers_or_is_removed`.

**Cost:** After a restart of all of etcd, a volume with a dead node cannot get a new owner until that node starts or is removed. An owner that still has its members keeps serving.

**Not fixed:** If all of the record's nodes answer and the later generation is only on others, the witness counters must still reach etcd in time.

**Later:** A model that tested this fix found that `node remove --former-disk` did not count as a removal in the confirmation (`removal_of_two_former_disks_confirms_the_record_after_an_etcd_restart`).
