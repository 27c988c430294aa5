# A TCP reader that timed out reached a later volume

- **Found by:** A model that reviewed an earlier fix.
- **Symptom:** After `volume delete --force`, the reader continued on the next volume of that name.
- **Cause:** To keep a writer from fencing it, the reader's attachment was removed instead of suspended. So no command could fence it.
- **Fix:** It is suspended again, and only suspended writers are fenced by another writer. Each client resumes only its own entry.
- **Test:** `reader_that_timed_out_does_not_reach_a_later_volume`, `suspended_reader_outlasts_a_writer_and_is_fenced_by_a_deletion`.
- **Cost:** A reader that has timed out counts as attached until `volume detach`.
