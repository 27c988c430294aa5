# A full `state_dir` let a rollback serve old data

- **Found by:** A tester (a model).
- **Symptom:** The gateway's file system was full, the site lost power, and all disks lost their last writes. The volume served the older data without an error.
- **Cause:** Each copy of the acked positions needed a new file. After a failure the outdated file kept its id, and so still counted as evidence.
- **Fix:** The copy overwrites a preallocated spare file and exchanges the two names. The format is unchanged. After any other failure the outdated file gets another id, and `/health` and an alert report it. Two slots in one file would have needed a new format.
- **Test:** `gateway_saves_its_acked_positions_in_a_full_state_directory`, `failed_copy_is_reported_and_leaves_the_outdated_file_without_its_id`.
- **Cost:** At least 128 KiB in `state_dir`, and one more sync of the directory for each copy. A disk that takes no write at all still keeps the outdated file, and is only reported.
