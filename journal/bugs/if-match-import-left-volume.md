# A full import with `If-Match` failed, but left a volume

- **Found by:** A tester (a model).
- **Symptom:** The answer was 412, and an unavailable volume had the name.
- **Cause:** The volume was created before the first check of the header.
- **Fix:** Such a request is refused before the creation.
- **Test:** `full_backup_for_the_id_of_a_deleted_volume_creates_none`.
- **Cost:** None.
