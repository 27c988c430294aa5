# One failed node stops a volume after a gap during a generation change

- **Found by:** The simulator (seeds 90503917, 90657933 of `space` with snapshots, and 90951657).
- **Symptom:** All of etcd restarted while an entry was prepared. The replicas with the last write failed just after the new owner's confirmation, and the volume waited for them or for `node remove`.
- **Cause:** `min_takeover_position`. In 90503917 both members of the entry had write 25, and both failed. In 90657933 its only member was wiped.
  In 90951657 the entry was a promotion, which may have replaced a committed one.
- **Fix:** None exists for the first two. Had the commit succeeded and acknowledged that write, a restore of etcd to just before it would leave the same record and the same replicas.
  `restart_before_a_commit_equals_a_restore_after_it` compares the two, so an owner that serves in one case loses a write in the other.
- **Rejected:** Lowering the position to that of a member of the entry that has not restarted. It is unsafe for a later owner's entry, which may have replaced a committed one.
  For the other entries it would cover only a failure between the confirmation and the commit, while the same failure before the confirmation must stop the volume too.
- **Tests:** The expected failures whose names contain `after_a_gap_during`. `removal_of_the_former_disk_ends_the_wait_after_a_gap_during_a_generation_change` checks the command that ends the wait.
