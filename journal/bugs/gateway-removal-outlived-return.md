# `gateway remove` also gave up a gateway's later writes

- **Found by:** A model that tested the [wait for a gateway](proof-ignored-absent-gateway.md) on real processes.
- **Symptom:** A gateway without etcd was removed while its guest kept running. After its return, a crash and a rollback of every disk, old data was served.
- **Cause:** The removal applied to the whole generation.
- **Fix:** An owner that still serves its head clears the removal.
- **Test:** `removal_of_a_gateway_ends_when_its_owner_reaches_the_record_again`.
- **Cost:** One more swap after such a removal.
