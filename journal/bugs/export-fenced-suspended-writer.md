# `volume export` fenced a suspended writer

- **Found by:** A model that tested the clients.
- **Symptom:** The export succeeded during a link outage, and the guest was refused afterwards.
- **Cause:** The API did not distinguish suspended clients from fenced ones, so the export found none.
- **Fix:** `is_suspended` marks them, and the export refuses such a volume.
- **Test:** `suspended_writer_counts_as_a_client`.
- **Cost:** None.
