# A loopback listener gave every local user every volume

- **Found by** a model that read the documented limits.
- **Symptom.** With the default `nbd_tls` and a loopback `nbd_address`, any user of the host could read and write any volume.
- **Cause.** `auto` treated a loopback address as authentication.
- **Fix.** The gateway asks the kernel who owns the client's socket. Only root and the gateway's own user, who can read its key anyway, skip STARTTLS. Requiring it of them too would have broken every local script for no gain.
- **Test.** `attachments_isolation::loopback_listener_requires_tls_from_other_users`, and the unit test in `loopback_peer.rs`.
- **Cost.** One netlink query per loopback connection. Other users need a certificate, or `nbd_tls = "disabled"`. Without the `tcp_diag` module every client needs one.
