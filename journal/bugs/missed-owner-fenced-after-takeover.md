# A rebuild fenced the last owner's clients if the restored record had reached its epoch

- **Found by:** a model that tested the clients, and one that tested the operator's tools.
- **Symptom:** The only guest was fenced, also beside a running gateway. Either the restored record was taken over before the rebuild, or the backup preceded its owner's first generation and a refused rebuild removed that owner.
- **Cause:** The rebuild [distrusts the record's epoch](backup-attachment-survived-rebuild.md) in both cases, and the last owner's gateway knew no higher one.
- **Fix:** A gateway also restores its clients if it knows the last fence's epoch, and a head that the restored record lacks.
- **Test:** `missed_owner_restores_its_clients_after_a_takeover_of_the_restored_record`. Its record has no owner, as a refused one.
