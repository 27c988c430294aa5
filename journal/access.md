# Revocation and named tokens

Version 0.1.0 had certificates without an end, and one token for all operators.

| question | options | choice |
| --- | --- | --- |
| Where do tokens live? | Hashes in etcd; a secret on each controller; signed by the CA | Signed. With hashes in etcd nobody could sign in to rebuild a lost etcd, and a secret is one more file to rotate |
| What names a revoked credential? | A name and a time; a serial number in an X.509 list | The list. A name and a time need no issue log and no access to the authority, but etcd itself understands only a list, and a revoked daemon could otherwise still write every record |
| What if etcd loses the list? | Read it from files; let daemons write it back | Daemons never drop a revocation, and write theirs back. The CA's signature keeps a writer of etcd from revoking others |
| How is an open connection closed? | Poll a shared watch channel; keep a second descriptor; one channel per connection | One channel each. A shared channel takes a lock at every poll of the I/O path |

Expiry is a new way to stop I/O, which is why 0.1.0 avoided it. Hence the reload without a restart, the warning 60 days ahead, and a start of validity one week before the issue.
