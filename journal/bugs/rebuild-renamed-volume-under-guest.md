# A rebuild renamed a volume under its guest

- **Found by:** A tester (a model).
- **Symptom:** A volume had taken the name of one that was deleted after the backup of etcd. The rebuild left it as `vm.ID` for good, and its guest got EIO.
- **Cause:** The deleted volume's record still claimed the name, and the live one was rebuilt with its id appended.
- **Fix:** A volume whose name a refused volume claims is refused too, with or without a record. It gets the name once that refusal is resolved.
- **Test:** `guest_keeps_a_volume_that_was_renamed_to_the_name_of_a_deleted_one`, `orphan_is_not_renamed_while_its_namesake_is_refused`.
- **Cost:** Such a volume waits for the refusal of its namesake.
