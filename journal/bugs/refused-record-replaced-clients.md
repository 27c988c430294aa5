# The record of a refused volume made a gateway drop its clients

- **Found by:** A model that tested the recovery.
- **Symptom:** An idle socket was deleted by the second rebuild. The guest of a recreated volume was disconnected by the first.
- **Cause:** The gateway adopted the marked record, which lowered its known epoch, or took its other volume id for a deletion.
- **Fix:** A marked record replaces no trusted one. The deletion of a restored record without replicas leaves a note that the name may await a rebuild.
- **Test:** `idle_attachment_survives_a_rebuild_that_first_refuses_its_volume`, `guest_of_a_recreated_volume_survives_the_restore_of_its_predecessors_record`.
- **Cost:** None.
