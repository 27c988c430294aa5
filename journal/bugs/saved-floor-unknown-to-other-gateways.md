# A saved floor protected only its own gateway

- **Found by:** A model that reviewed the saved floors.
- **Symptom:** A gateway crashed, every disk lost its last write, and it restarted. A client of another gateway was served the old data, and the volume was `healthy`.
- **Cause:** Only a takeover on the same gateway read the floor. A release also removed it although a successor had acquired the record first, so that nothing was published.
- **Fix:** The gateway adds each floor without a running owner to the record's `saved_floors`: before it reports readiness, and in its check of ended owners. A running owner checks the field at each change, and the controller acquires an idle volume for it.
- **Test:** The three `published_floor_*` scenarios, and `floor_of_a_gateway_without_clients_makes_another_gateway_refuse_the_rollback` on real processes.
- **Cost:** After a crash, one read and at most two swaps for each volume that the gateway owned, 64 at a time.
