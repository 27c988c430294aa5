# An idle snapshot reader got EIO while etcd was down

- **Found by:** A model that tested the operator's tools.
- **Symptom:** All replicas moved while the reader was idle. Then etcd stopped, and its next read failed.
- **Cause:** It read the record only after a failed round, and a node's address only at its first request.
- **Fix:** If etcd does not answer, it uses the later record that its watch has delivered. That alone failed for lack of addresses, so it also contacts each node when the watch first names it.
- **Test:** `idle_reader_follows_moved_replicas_while_etcd_is_down`.
- **Cost:** One small request per connection and assigned node. New connections are still refused without etcd, also on an attachment's socket: a gateway follows a snapshot's record only while it has a reader, so it could not rule out a deletion.
