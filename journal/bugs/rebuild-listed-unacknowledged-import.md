# A rebuild listed a snapshot as ready that a later owner could drop

- **Found by:** A review by a model.
- **Symptom:** On a read-only volume, a snapshot whose directory write had reached one replica could be listed as ready.
- **Cause:** Other creations carry a flag until they are confirmed, but an import's does not.
- **Fix:** Only the newest entry can be unacknowledged. If it is imported, it is `pending` until a writable owner lists it, and a repeated import waits for that. Calling the whole list `unconfirmed` was rejected, since the manual advises deleting those.
- **Test:** `last_import_is_pending_until_a_writable_owner_lists_it`, which tests the listing alone.
- **Cost:** The last import of a read-only volume is pending after a rebuild even if it had succeeded.
