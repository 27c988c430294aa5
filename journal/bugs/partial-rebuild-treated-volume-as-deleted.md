# A rebuild without some nodes treated their volume as deleted

- **Found by:** A tester (a model).
- **Symptom:** If all three nodes of a volume missed the first rebuild, its guest was disconnected, and its name could be given to an empty volume.
- **Cause:** The rebuild marked each volume that it had seen, and then cleared the cluster's mark, after which a missing record counts as a deletion.
- **Fix:** The mark stays until every node has answered or is named as lost. Such a rebuild fails even if it has seen no volume.
- **Test:** `volume_whose_nodes_all_miss_a_rebuild_keeps_its_name_and_its_guest`.
- **Cost:** No volume can be created or deleted until then.
