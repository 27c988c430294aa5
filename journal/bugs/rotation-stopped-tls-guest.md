# The documented rotation stopped a running TLS guest

- **Found by** a model that tested the clients.
- **Symptom.** `credentials revoke --replaced --yes` exited with 0 and closed a QEMU guest's connection. Its next write hung, although its directory had the new files.
- **Cause.** The command protected only the daemons' certificates. QEMU reconnects with the certificate that it started with.
- **Fix.** A gateway's registration lists the certificates of its open NBD connections, and `--replaced` refuses those without `--force`. A revocation by name still closes them.
- **Test.** `rotation::rotation_is_refused_while_an_nbd_client_uses_a_replaced_certificate`.
- **Cost.** One write to etcd for a certificate's first connection to a gateway, and one after its last. A guest that is disconnected, or whose gateway is not registered, is not protected.
