# A resize of a refused volume made every node reject it

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A volume that a rebuild had refused was resized to 5 TiB. After the next rebuild no node accepted it.
- **Cause:** The restored record lacked the snapshot area. The rebuild combined its size with the replicas' area.
- **Fix:** A resize needs a current record. If one has preceded the detection of the restore, the rebuild takes the replicas' size: no replica with an area can have stored the larger one.
- **Test:** `refused_volume_does_not_grow_into_its_snapshot_area`.
- **Cost:** None.
