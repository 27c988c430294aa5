# A reader ended the attachment of an earlier release's anonymous writer

- **Found by:** A model that tested the clients.
- **Symptom:** After `qemu-img info`, the idle guest got only read-only exports.
- **Cause:** The two share an identity, so the reader's `NBD_CMD_DISC` counted for the guest.
- **Fix:** That command ends an anonymous writer's attachment only on a connection that has written. Otherwise it is suspended.
- **Test:** `stored_anonymous_writer_outlasts_a_reader_of_its_host`.
- **Cost:** None.
