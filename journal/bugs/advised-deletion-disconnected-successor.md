# The deletion that a rebuild advised ended the live successor's attachment

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A volume was deleted and created again after the backup, while one member was down. After the restore, `volume delete --force` of the refused record closed the successor's connection, and its guest hung.
- **Cause:** The deletion stored the volume's id only if no replica remained. Without it, the gateway took the missing record for the deletion of the volume that it served.
- **Fix:** The deletion of any refused record stores its id.
- **Test:** `guest_of_a_recreated_volume_survives_the_deletion_of_a_predecessor_with_a_replica`.
