# Commands trusted a record that a rebuild had refused or not confirmed

- **Found by:** A tester (a model).
- **Symptom:** `volume limits` succeeded and erased the labels, and `gateway evacuate` succeeded while the guest kept writing. `snapshot delete` denied an existing snapshot, and a refused `snapshot create` left one `unconfirmed`. `volume create --skip-existing` accepted a refused record, and a clone of an earlier snapshot of the same name.
- **Cause:** Each handler had to remember the checks, and several did not.
- **Fix:** `Context::update_volume` refuses such a record for every command. Commands about a gateway refuse while any record is refused. Snapshot commands and imports wait for a confirmed list in `check_snapshot_list`. `--skip-existing` fails on an unavailable volume, and compares the id of the source.
- **Test:** `commands_change_no_refused_record`, `snapshot_commands_wait_for_an_unconfirmed_list`, `clone_of_an_earlier_snapshot_of_that_name_is_not_skipped_as_existing`.
- **Cost:** After a rebuild, snapshot commands wait up to 8 s for an owner.
