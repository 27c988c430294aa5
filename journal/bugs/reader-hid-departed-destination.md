# A reader of a third gateway made `migration --revoke` keep the source

- **Found by:** a model that tested the clients.
- **Symptom:** The source was reset, and the destination wrote and left. After `qemu-img info` through a third gateway, `--revoke` kept the source, whose resent write replaced the destination's.
- **Cause:** The reader fenced the source until it left. No unfenced writer remained meanwhile, which cleared `has_departed_writer`.
- **Fix:** A writer whose fence can be reverted keeps that flag too.
- **Test:** `reader_of_a_third_gateway_does_not_hide_the_departed_destination`.
- **Cost:** After such a reader, a sole suspended writer can need `--keep`.
