# A loss of etcd let an interrupted reader reach a later volume

- **Found by:** the model that added the [list of interrupted readers](anonymous-reader-reached-later-volume.md).
- **Symptom:** After a rebuild, `delete` and `create`, a reset anonymous reader continued on the new volume.
- **Cause:** No gateway saved that list.
- **Fix:** Each gateway saves and restores its interrupted readers with its other clients.
- **Test:** `interrupted_anonymous_reader_does_not_reach_a_later_volume_after_a_loss_of_etcd`.
- **Cost:** A file and a watch for each such volume, as for a fence.
