# `volume quorum all` succeeded before it applied

- **Found by:** A model that tested the core.
- **Symptom:** The command exited with 0, and a gateway without etcd then acknowledged a write on two of three members.
- **Cause:** The command only wrote the record.
- **Fix:** It waits until the head has the quorum `all` or is sealed, and fails after 10 s.
- **Test:** `change_to_the_quorum_all_fails_until_the_owner_has_applied_it`.
- **Cost:** It also fails for a volume that cannot commit a generation, although the setting is stored.
