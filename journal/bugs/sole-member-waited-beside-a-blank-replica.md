# A sole member waited after a restart of etcd, although all nodes answered

- **Found by:** The simulator.
- **Symptom:** A volume had one member and a replacement that was still blank. After a restart of etcd it needed a promotion.
- **Cause:** The blank replica might have been copied, have continued alone and have been rolled back, and a restore might have erased all that.
- **Fix:** That run leaves a trace, which only a rebuild had used: a source durably lists the target of a copy before it sends a block. A blank replica that no intact member lists, or names in its lineage, no longer counts as lost. Hiding the trace takes a restore and two rolled-back disks, as for a head with two members.
- **Wrong guess:** I first took the two runs for indistinguishable, and looked for evidence in the member's fence. Each failed takeover overwrites that.
- **Test:** `sole_member_confirms_its_record_beside_a_blank_replica`, `sole_member_does_not_confirm_its_record_beside_a_blank_replica_that_it_has_supplied`. The oracle's rule of two histories has the same exception.
- **Cost:** None. A former member that has become blank still needs a promotion.
