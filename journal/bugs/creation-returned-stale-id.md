# A creation returned an id that it had not stored

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After an outage of etcd, `volume import` failed and said that its volume no longer existed, although it did.
- **Cause:** The reply had the ids of the first attempt, and each repeated write gets a new id.
- **Fix:** The reply takes them from the stored records.
- **Test:** `creation_returns_the_stored_ids_after_its_writes_are_lost`.
- **Cost:** None.
