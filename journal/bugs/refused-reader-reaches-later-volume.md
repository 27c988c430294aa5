# A named reader whose reconnect is refused reads a later volume

- **Found by:** a model that tested the clients.
- **Symptom:** Under a permit, a named TCP reader reconnects through the other gateway, which refuses it because its `state_dir` is full, and removes its entry. After `detach`, `delete` and `create`, the reader's pending read returns the later volume's data. This violates A2.
- **Cause:** `accept_connection` sets a named reader's `inherited_cause` to `Client`, which `remove_connection` also applies to `CloseCause::Refused`.
- **Fix:** A refusal leaves a reader as it was, like any other client. The [exception for readers](sibling-reader-erased-interruption.md) applies only to `NBD_CMD_DISC`.
- **Test:** `named_reader_whose_reconnect_was_refused_does_not_reach_a_later_volume`.
- **Cost:** None.
