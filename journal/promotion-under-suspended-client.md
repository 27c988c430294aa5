# A suspended guest resumed after a promotion

- **Found by:** A model that tested the clients.
- **Symptom:** A timed-out guest read data older than its flushed write after `force-promote`.
- **Cause:** `check_detached` ignored suspended clients.
- **Fix:** It counts every client that is not fenced.
- **Test:** `writer_without_a_disconnect_command_counts_as_a_client_until_it_is_detached`.
- **Cost:** A killed TCP writer needs `volume detach` first.
