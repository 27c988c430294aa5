# Maintenance ignored a one-way fault between etcd's followers

- **Found by:** A model that tested the operator's tools.
- **Symptom:** One follower could not dial the other. The leader's rack was "safe to stop", and its stop gave a guest EIO.
- **Cause:** The check accepted a link that either member reported.
- **Fix:** Every member that has metrics must report it.
- **Test:** `link_that_only_one_member_reports_is_a_fault`.
- **Cost:** A one-way link is refused even if it would support an election, as it does when connections are refused instead of dropped. One outdated gauge blocks maintenance until that member restarts.
