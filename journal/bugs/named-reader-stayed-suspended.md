# A named TCP reader stayed suspended after a gateway's restart

- **Found by:** a model that tested an earlier fix, which caused it.
- **Symptom:** Its clean exits never ended the attachment, and the next migration fenced its name.
- **Cause:** Only a write [ended an interruption](sibling-disconnect-ended-attachment.md).
- **Fix:** `NBD_CMD_DISC` always detaches a named TCP reader.
- **Test:** `named_reader_that_resumes_and_disconnects_is_detached`.
- **Cost:** A second reader with the same client name ends the attachment of an interrupted one, which could then [reach a later volume](sibling-reader-erased-interruption.md) of that name.
