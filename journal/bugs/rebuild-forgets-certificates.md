# A rebuild forgot the certificates of attachments

- **Found by:** A review by a model. A cluster test reproduced it.
- **Symptom:** After a loss of etcd, `credentials revoke --replaced` succeeded although an attached, disconnected TLS guest still had the replaced certificate. That guest was locked out.
- **Cause:** Only the record has the serials of a client's last connections.
- **Fix:** A rebuild gives each TLS attachment the serial `unknown`, which its gateway replaces at the next connection. Until then the command refuses to revoke a replaced certificate of that name, and a rotation of the authority waits.
- **Test:** `rotation_after_a_rebuild_waits_for_the_certificate_of_a_disconnected_tls_guest`.
- **Cost:** An attachment that no guest uses blocks the rotation after a rebuild, until it is detached. Storing the serials on the replicas would have needed a format, and a write to them for each new certificate.
