# Under `majority`, a member without flushed writes stayed `in_sync` while etcd was full

- **Found by:** A model that tested the core on real processes.
- **Symptom:** etcd had raised NOSPACE, and one member lost its link. The volume stayed `healthy`, and that member's export had an old block.
- **Cause:** A majority acknowledges without a write to etcd. Status trusts the last report while the owner's lease lasts, and a full etcd still renews leases.
- **Fix:** During an alarm, the members of an owned `majority` volume are `unproven`.
- **Test:** `members_of_an_owned_majority_are_unproven_while_etcd_takes_no_report`.
- **Cost:** Those volumes are `degraded` during the alarm.
- **Fixed later** by [asking the members](../status-asks-majority-members.md): An owner that is cut off from etcd and one member has the same effect for the 7 s of its lease: `member_that_an_owner_without_etcd_has_lost_is_not_in_sync`.
  Holding its acknowledgements would put etcd on the path of a majority's writes. Status would have to ask the members for their positions. Only [the approval of a stop](stop-approved-beside-lagging-member.md) does.
