# With `tcp_multi_conn`, a lost connection delivers an old write

- **Found by:** A model that read the documented limits.
- **Symptom:** A client reconnects and writes. Its lost connection then delivers an earlier write, which replaces that data.
- **Cause:** The option lets a new connection write beside the client's earlier ones.
- **Attempt:** A new connection waited until each earlier one had answered a probe or ended. A model that tested it showed that a closed socket
  with unsent data answers too, and that 16 connections took 15 s to open. So it was undone.
- **Fix:** NBD marks no request as resent, and orders nothing across connections. So the option now applies only to read-only exports, and a TCP client always has one writable connection.
- **Test:** `lost_connection_delivers_no_old_write_if_multi_conn_is_advertised`, `multi_conn_applies_only_to_read_only_exports`.
- **Cost:** Copy tools write over one TCP connection. The effect on throughput was not measured.
