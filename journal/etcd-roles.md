# Roles in etcd

Every daemon's certificate can write every key, so a stolen node key can change any volume's record. The plan was to enable etcd's roles, with users
named by the certificates. It was not adopted: **neither supported release can both restrict a daemon and serve it.**
`access::node_certificate_cannot_change_a_volume` stays an expected failure.

## What etcd checks

From `etcdserver/apply_auth.go`, `v3_server.go`, `api/v3rpc/{key,maintenance,watch}.go` and `auth/store.go` at both tags. The user is the certificate's common name.

| request | 3.4.23 | 3.5.30 |
| --- | --- | --- |
| a transaction | each comparison and both branches. One refusal fails all of it | the same |
| **a nested transaction** | **nothing** (CVE-2026-33343, fixed in 3.4.42 and 3.5.28) | like the outer one |
| **`Status`** | nothing | **the role `root`** (3.4.42 and 3.5.28 on; any user from 3.5.32) |
| a watch | its range, when it is created | the same |
| revoking a lease | the write permission for its keys | the same |
| renewing a lease, or reading its time | nothing | any user, and the permission for its keys |
| the member list | nothing | any user |
| compaction | nothing | `root` |
| alarms | nothing | any user to list, `root` to change |

## Experiment

The commit "Measure what etcd's roles would enforce and cost" has it. One member has authentication on, and a node's user may read every key and write only
`probe` and `unwritten`. The product's own client then uses that node's certificate.

| call | 3.4.23 | 3.5.30 |
| --- | --- | --- |
| change a volume's record | **succeeds** | refused |
| `Status` | succeeds | **refused** |
| `check_cluster` | succeeds | **"no member reported its status"** |
| compaction | succeeds | refused |

The client nests each conditional write in a batch, so 3.4.23 checks none of them. Sending them singly would not help, since the holder of a stolen key can still nest.
On 3.5.30 every daemon needs `Status`: its Raft index and terms are the evidence of a restore, and a daemon that cannot check the cluster takes over no volume.

Cost is no obstacle. The figures are etcd's CPU time, three alternating runs of 4,000 reads through the log, on tmpfs and a heavily loaded machine. The differences are within the noise.

| | 3.4.23 | 3.5.30 |
| --- | --- | --- |
| a read, 3 users, authentication off | 1.06 to 1.21 ms | 1.06 to 1.41 ms |
| on | 0.78 to 1.11 ms | 1.02 to 1.16 ms |
| a read, 903 users, off | 0.68 to 1.36 ms | 1.32 to 1.69 ms |
| on | 0.81 to 1.38 ms | 1.33 to 1.76 ms |
| adding a user with its role, including two TLS handshakes: mean of the first and of the last 300 | 15 and 27 ms | 18 and 33 ms |

Each change of a user rebuilds the permissions of all users, which explains the growth. It also fails the requests in progress with `ErrAuthOldRevision`.

## Options

| option | result |
| --- | --- |
| Roles on both releases | No protection on 3.4.23, and no takeover on 3.5.30 |
| `root` for every daemon on 3.5.30 | No protection |
| The Raft index from `/metrics` instead of `Status` | Not tried. It changes the evidence of a restore, makes every node read a large page, and does nothing for 3.4.23 |
| Only controllers reach etcd, and check the daemons' requests | Not tried. It works on every release, but a failover would then need a controller |
| Require etcd 3.5.32 or later for roles | The way forward, by its source. No such release was tested, and Debian 12 and testing ship none |

## What that would also need

- **New certificates.** The common name is `NAME` without the role, and the documented deployment names a machine's node, controller and etcd member alike. A common name for
  each role needs only four users, so no change of users follows the growth of a cluster. `credentials renew` must then precede `auth enable`.
- **Controllers as `root`,** to compact, and to create the roles again in an empty or restored etcd. Until they have, that etcd is open to every daemon.
- **Shared keys.** Every daemon writes `cluster`, `lost-rebuild`, `revocations`, `format` and events, and a gateway writes any volume's record, since it may become the owner.
  So roles would mainly protect volumes from nodes.
- **Refusals for each operation.** One forbidden key fails a whole batch, including the commits in it.
