# Some fences could not be seen or removed

- **Found by:** A model that tested the clients.
- **Symptom:** `volume status` omitted the fenced writers of a socket. `volume unfence` failed for a deleted volume, so the name's next volume refused the client.
- **Cause:** Both looked only at the entries of an existing record.
- **Fix:** The status lists those writers, and the command also clears `entries/fences/NAME`.
- **Test:** `fences_of_a_deleted_volume_can_be_removed`, `revoking_the_sharing_fences_the_second_writer_of_a_socket`.
- **Cost:** None.
