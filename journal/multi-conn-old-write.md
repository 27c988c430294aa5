# With `tcp_multi_conn`, a lost connection delivered an old write

- **Found by:** A model that read the documented limits.
- **Symptom:** A client reconnected and wrote. Its lost connection then delivered an earlier write, which replaced that data.
- **Cause:** The option also skipped the probe of the client's earlier connections.
- **Fix:** Every new TCP connection waits until each writable one of its client has answered or ended.
- **Test:** `lost_connection_delivers_no_old_write_if_multi_conn_is_advertised`.
- **Cost:** Each further connection opens up to 1 s later.
- **Open:** A client may resend on a connection that is already open. NBD marks no request as resent, and orders nothing across connections, so
  the gateway receives what two legitimate writers would send. The option stays off by default for that reason.
