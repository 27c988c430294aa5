# A named TCP writer was fenced by its own former entry

- **Found by:** A model that reviewed an earlier fix.
- **Symptom:** A writer that returned through another gateway, or from another address, got a read-only export and then a refusal.
- **Cause:** Its new entry displaced the former one, whose fence covered the name on every address.
- **Fix:** The new entry supersedes the former one, which stays as a fence of its address only if the address differs. A connection from a new
  address first waits for the probe of the name's writable connection. The simulator again gives one name to several guests, and now changes addresses.
  That showed that `detach --attachment` left a reader's entry on a former address, so it ends those too.
- **Test:** `named_writer_resumes_through_another_gateway`, `named_writer_that_changes_its_address_is_fenced_only_on_the_former_one`.
- **Cost:** A client that returns to a former address needs `volume unfence`. It cannot be distinguished from a second program with that name.
