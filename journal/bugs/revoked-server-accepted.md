# The command accepted a revoked controller

- **Found by** a model that read the code.
- **Symptom.** A client sent its request, and so its token, to a controller whose certificate was revoked.
- **Cause.** Clients had no revocation list.
- **Fix.** `credentials revoke` writes `revoked.crl` to each operator's and viewer's directory, and the TLS client enforces it.
- **Test.** `access::client_refuses_a_revoked_controller`.
- **Cost.** The file must be copied to each operator and viewer.
