# Rotation of the authority's key

The authority's key signs certificates, tokens and revocation lists. A leaked key could not be replaced without a new cluster id and a stop.

## What the other programs do

| program | finding | source |
| --- | --- | --- |
| etcd 3.4.23, 3.5.30 | `ServerConfig` builds the pool of authorities once, from every PEM block of the file. Callbacks read the certificate and the key at each handshake | `transport/listener.go`, `tlsutil/tlsutil.go` |
| the same | `checkCRL` reads the list at each connection, compares only serial numbers and verifies no signature. So a list of either authority works | `transport/listener_tls.go` |
| the same | The request for a client certificate lists the subjects of the loaded pool | the test that restarts one member at a time |
| QEMU | It keeps the certificate and the bundle that it started with | the test with `qemu-io` |

## Options

| question | options | choice |
| --- | --- | --- |
| How do two keys coexist? | A bundle; a cross-signed certificate | A bundle. A cross-signed one would save the first restart of etcd, but every existing authority has a path length of 0 |
| Does the new authority keep the subject? | The same subject and a key identifier; a new common name | A new name. The holder of the old key can write any key identifier, whereas path validation compares the issuer's name. etcd also reports only subjects |
| How is it known what etcd has loaded? | Trust the operator; connect with a certificate of each authority; read the handshake's list | The list. It needs no key on the controller, and also shows the absence of the old authority after its key is deleted |
| How is it known that a guest trusts the new authority? | It is not; two restarts of each guest; gateways change last | Gateways last, which is the fourth step. A guest's new certificate was loaded together with the new bundle, so one restart suffices |
| How do the old key's connections end? | Revoke every serial number in the issue log; close by issuer | By issuer. A stolen key signs serial numbers that no log has, and the list does not grow |
| Which daemons must have loaded a step? | The registered ones; all in the tree | All in the tree. One that runs without etcd is not registered, and the next step would cut it off from its peers |

The revocation list is signed again by the new key in steps 2 and 3, while both are trusted. Otherwise a node would ignore its saved list after step 4.

The tree records a step before it changes any directory, and writes a directory's certificate last. So a repeated command finds what is missing from the files alone.
