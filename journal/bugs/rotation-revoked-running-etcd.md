# A rotation revoked the certificates of running etcd members

- **Found by** a model that tested the operator's tools.
- **Symptom.** The operator had not installed the members' renewed files. `revoke --replaced` succeeded, and its printed steps ended etcd's quorum.
- **Cause.** The guard read only registrations, and etcd members have none.
- **Fix.** The controller opens a new connection to each endpoint, and the guard includes the certificates of those handshakes.
- **Test.** `etcd_certificates::revocation_of_a_running_members_certificate_is_refused`, in which the command succeeded without the fix.
- **Cost.** A revocation waits up to 4 s for a member that does not answer, and treats it as stopped.
