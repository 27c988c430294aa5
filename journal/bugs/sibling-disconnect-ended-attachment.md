# A second connection's `NBD_CMD_DISC` ended an interrupted guest's attachment

- **Found by:** a model that tested the clients.
- **Symptom:** After a gateway's restart or a reset, a reader with the guest's identity came and left. The guest then wrote to a later volume of that name, or over its successor.
- **Cause:** Any new connection erased the interruption, and its `NBD_CMD_DISC` counted for the whole client.
- **Fix:** Each connection inherits how the client's others ended. One that carries no write ends with that cause. This replaces three separate cases, for refusals, hangups and anonymous writers.
- **Test:** `disconnect_without_a_write_does_not_end_the_attachment_of_an_interrupted_writer`. `suspended_writer_stays_fenced_after_a_write_or_a_detach` now gives its tool a name for each case, because of the cost.
- **Cost:** A client that was interrupted, and then leaves without a write, stays suspended: a process until it exits, and a TCP client until it writes and leaves, or is fenced.
  The gateway cannot distinguish it from the second connection, so `interrupted_tcp_writer_that_disconnects_without_a_write_is_detached` is expected to fail.
