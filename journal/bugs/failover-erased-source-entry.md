# A source that failed over to the destination's gateway lost its entry

- **Found by:** a model that tested the clients.
- **Symptom:** `migration --revoke` fenced nothing, and the source's old write later replaced the destination's.
- **Cause:** The move replaced the writer's entry by a reader's, which QEMU ended with `NBD_CMD_DISC`.
- **Fix:** A writer cannot move to a gateway that has another exclusive writer. It is refused, and keeps its entry.
- **Test:** `source_that_fails_over_to_the_destinations_gateway_keeps_its_attachment`.
- **Cost:** Such a client gets a refusal instead of a read-only export.
