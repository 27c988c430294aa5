# A crash lost or repeated the event of a keyed request

- **Found by:** A review by a model.
- **Symptom:** A repetition returned the stored response of a change that had no event, or stored the event of an earlier attempt again.
- **Cause:** The events were stored after the request had finished, under keys with the attempt's time.
- **Fix:** They are stored before it finishes, with a hash of the request's id in their keys. A resumed attempt omits those that exist.
- **Test:** `interrupted_deletion_has_one_event`.
- **Cost:** A resumed request lists the event keys of each volume that it changes.
