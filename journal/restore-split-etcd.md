# The runbook's restore split etcd into three clusters

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The rebuild succeeded. Running nodes were then reported as down, and a guest got EIO.
- **Cause:** The runbook omitted the member options of `snapshot restore`, so each member became a cluster, and each daemon used one of them. Nothing checked that.
- **Fix:** The runbook has the options. Every restore of a snapshot needs a rebuild, which now writes a key and fails if an endpoint answers without it.
  Comparing cluster ids would not do, since all three had the same.
- **Tests:** `rebuild_refuses_endpoints_of_separate_etcd_clusters`.
- **Cost:** A rebuild and its review write one temporary key, and wait up to 5 s for a silent member.
