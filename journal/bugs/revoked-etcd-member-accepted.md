# Daemons accepted a revoked etcd member

- **Found by** a model that read the code.
- **Symptom.** After `credentials revoke etcd/NAME`, daemons kept reading records from that member.
- **Cause.** Only the links between daemons consulted the revocation list.
- **Fix.** The connector to etcd refuses a revoked serial number, and shuts an open connection down when its serial number is revoked.
- **Test.** `etcd_certificates::client_closes_and_refuses_connections_to_a_revoked_member`, which timed out without the fix. It replaces an expected failure that used a bare TLS configuration instead of the daemons' client.
- **Cost.** One more file descriptor for each connection to etcd. `revoke --replaced` reopens all of them, so an election at that moment can count as a restart of etcd.
  A member that still presents a revoked certificate needs its renewed files before the upgrade.
