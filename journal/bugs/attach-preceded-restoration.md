# `volume attach` after a rebuild ended a connected guest's attachment

- **Found by:** a model that tested [the wait for gateways](rebuild-admits-second-writer.md).
- **Symptom:** The guest's gateway was paused until 1 s after the rebuild. An attach through another gateway succeeded, and the guest could no longer write.
- **Cause:** Only NBD connections waited.
- **Fix:** The command waits for each running gateway that has not restored the volume.
- **Test:** `attach_is_refused_until_a_running_gateway_has_restored_the_volume`.
- **Cost:** One more read for each attach.
