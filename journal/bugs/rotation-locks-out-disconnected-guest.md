# A rotation locked out a disconnected TLS guest

- **Found by:** A model that fixed [the rotation for connected guests](rotation-stopped-tls-guest.md).
- **Symptom:** A gateway's restart disconnects an idle QEMU guest. `credentials revoke --replaced` then exits with 0, and the guest's next write hangs.
- **Cause:** The command protects only the certificates of open connections. QEMU reconnects with the certificate that it started with.
- **Fix:** An attachment stores the serial numbers of its client's latest connections. `--replaced` refuses those of active and suspended attachments without `--force`.
- **Test:** `rotation_does_not_lock_out_a_disconnected_tls_guest`. The gateway's log showed no refusal, so a reader presents a copy of the guest's certificate.
- **Cost:** The command reads every volume's record, and a killed TLS client blocks it until `volume detach`. A disconnected reader of a snapshot is not protected,
  nor is a guest that has not reconnected since the upgrade.
