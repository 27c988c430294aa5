# The stop of etcd's leader was approved while its followers had no link

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The followers elected no leader, and a guest got EIO.
- **Cause:** Every request to a member uses only its link to the leader.
- **Fix:** Of each two followers, [each](maintenance-ignored-one-way-peer-link.md) must report the other in `etcd_network_active_peers`. The controllers' own connectivity was not used: it shows neither a blocked peer port nor a rack without a controller. The controller does not know where members run, so each missing link counts as one absent member for every target.
- **Test:** `maintenance_is_refused_while_two_followers_have_no_link`.
- **Cost:** One request for `/metrics` per member, controller and second. Followers that do not serve it on their client URL block maintenance. A link that failed within etcd's read timeout of 5 s still counts.
