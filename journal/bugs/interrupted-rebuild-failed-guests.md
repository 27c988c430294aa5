# An interrupted rebuild failed running guests

- **Found by:** A model that followed the open leads.
- **Symptom:** After Ctrl-C during `cluster rebuild --yes`, a guest's write failed with EIO.
- **Cause:** The owner gave way to the rebuilt record, but no successor can start until the rebuild finishes.
- **Fix:** While the cluster check fails, an owner treats a rebuilt record like a missing one. The replicas' fences keep that safe.
- **Test:** `record_of_an_unfinished_rebuild_does_not_stop_a_running_guest`.
- **Cost:** An owner learns of a rebuild by a read, up to a second later.
