# A reader caused the only writer to be fenced

- **Found by:** A model that tested the clients.
- **Symptom:** A link outage, or `migration --revoke`, fenced the guest if a reader was attached.
- **Cause:** Both decisions counted readers like writers.
- **Fix:** Readers on its gateway leave a writer suspended, and the end of a migration keeps the only writer.
- **Test:** `suspended_writer_is_fenced_only_by_a_new_writer`, `end_of_a_migration_keeps_the_only_writer`.
- **Cost:** None.
