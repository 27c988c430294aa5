# A stop was approved beside a member that lacked writes

- **Found by:** A model that tested the core on real processes.
- **Symptom:** Under `majority`, a gateway lost its links to etcd and to one member. For the 7 s of its lease, `node maintenance check` approved the stop of another member.
- **Cause:** The check trusted the owner's last report.
- **Fix:** It asks the members of each owned majority for their positions. A node does not count unless it reaches the highest within 250 ms.
- **Test:** `stop_is_refused_while_an_owner_without_etcd_has_lost_another_member`.
- **Cost:** Three queries for each such volume of the target, and one more after 250 ms for a member that is behind, 64 volumes at a time.
- **Not fixed:** [Status still shows that member as `in_sync`](majority-in-sync-while-etcd-is-full.md).
