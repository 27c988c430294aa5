# TLS 1.2 resumption admitted an expired client

- **Found by:** A review by a model.
- **Symptom:** An NBD client resumed its session after its certificate had expired.
- **Cause:** Only the tickets of TLS 1.3 were disabled. rustls keeps a session cache by default, and calls no verifier on resumption.
- **Fix:** No server stores sessions.
- **Test:** `server_resumes_no_session`.
- **Cost:** A full handshake for each reconnection of a TLS 1.2 client.
