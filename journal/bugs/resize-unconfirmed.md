# A new connection had the old size after `volume resize`

- **Found by:** A model that checked recorded histories.
- **Symptom:** The owner's gateway was cut off from etcd, and answered from its cached record.
- **Cause:** The command waited only if the volume had no owner.
- **Fix:** The owner's gateway confirms the size in the record, or the command fails after 10 s.
- **Test:** `resize_fails_until_the_owners_gateway_confirms_it`.
- **Cost:** One more write to etcd for each resize of an attached volume.
