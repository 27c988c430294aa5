# A retiring replica was dropped without a check of racks

- **Found by:** A model that read the code.
- **Symptom:** With two other replicas in one rack, the owner excluded the only replica of a third rack before its replacement was in sync.
- **Cause:** The owner counted replicas, and knew no racks.
- **Fix:** The record has the racks while a replica is retiring, and the owner counts those.
- **Test:** `retiring_replica_stays_a_member_while_the_others_are_in_two_racks`, `record_has_the_racks_while_a_replica_is_retiring`.
- **Cost:** None.
