# The runbook's restore split etcd into three clusters

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The rebuild succeeded. Running nodes were then reported as down, and a guest got EIO.
- **Cause:** The runbook omitted the member options of `snapshot restore`, so each member became a cluster, and each daemon used one of them. Nothing checked that.
- **Fix:** The runbook has the options. Each connection starts with a request for the member list, and is used only if that has more than half as many entries as `etcd_endpoints`.
  Cluster ids fail both ways: all three had the same, and a correct restore may change it.
  A first fix made only the rebuild check the endpoints. With one such member beside an intact majority no rebuild is needed, and a process that chose it missed committed entries.
- **Tests:** `etcd_usage::members_that_were_restored_as_separate_clusters_are_refused` and `one_member_in_a_separate_cluster_is_ignored_and_reported`.
- **Cost:** One round trip for each new connection. An etcd that has half as many members as `etcd_endpoints` lists, or fewer, is refused.
