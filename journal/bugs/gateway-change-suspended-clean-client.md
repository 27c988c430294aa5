# A client that changed its gateway after `NBD_CMD_DISC` was suspended

- **Found by:** a model that tested the operator's tools. [An earlier fix](sibling-disconnect-ended-attachment.md) caused it.
- **Symptom:** A process wrote through one gateway, read through another at once, and left. The next client fenced it.
- **Cause:** Its connection counted as interrupted if any read had shown the former attachment, even one that then ended cleanly.
- **Fix:** The read that creates the new attachment decides.
- **Test:** `client_whose_former_attachment_ends_during_its_admission_is_a_new_client`.
- **Cost:** None.
