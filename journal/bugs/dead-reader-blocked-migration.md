# A reader of a crashed gateway made every `volume migration` fail

- **Found by:** a model that tested an earlier fix, which caused it.
- **Symptom:** The command failed until that gateway started.
- **Cause:** Only its gateway could [store a reader's end](offline-detach-reverted.md) beside a writer.
- **Fix:** A takeover stores it, unless the reader's gateway is the owner.
- **Test:** `migration_ends_although_the_crashed_source_gateway_has_a_reader`.
- **Cost:** The writer waits for one takeover.
