# A rotation locks out a disconnected TLS guest

- **Found by:** A model that fixed [the rotation for connected guests](rotation-stopped-tls-guest.md).
- **Symptom:** A gateway's restart disconnects an idle QEMU guest. `credentials revoke --replaced` then exits with 0, and the guest's next write hangs.
- **Cause:** The command protects only the certificates of open connections. QEMU reconnects with the certificate that it started with.
- **Fix:** None; the bug is open.
- **Test:** `rotation_does_not_lock_out_a_disconnected_tls_guest` is expected to fail. The gateway's log showed no refusal, so a reader presents a copy of the guest's certificate.
