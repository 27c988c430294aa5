# An export over TCP never ended after a link outage

- **Found by:** a model that tested the clients.
- **Symptom:** After an outage of 40 s, `volume export --gateway-uri nbd://...` neither finished nor failed.
- **Cause:** The gateway dropped the connection after `tcp_timeout`, during the outage. The command only waited for replies, so it sent no packet that could have caused a reset.
- **Fix:** The NBD client of all commands enables TCP keepalive. A request timeout would also end throttled and deferred requests.
- **Test:** `idle_tcp_connection_probes_its_server` checks the socket's options. The outage itself needs a packet filter, so no test has one.
- **Cost:** The connection ends if the gateway's host is silent for 15 min.
