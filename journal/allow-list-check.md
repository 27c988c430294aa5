# Check of the allow list

A model that wrote none of [the allow list](attachment-allow-list.md) checked commit 2fbff71b against 6e9e929. All judgements are model-labelled.
It then wrote the second and third fix below, which no other model has tested. Each cluster was local, with three nodes, two gateways and one etcd member. The guests were `qemu-io` 10.0 with `reconnect-delay`.

## Findings

Reading the code suggested the first four, and a directed script reproduced each. The randomized driver found none of them: it never started a second process on a URI, or took a shared volume over to a new gateway.

| case | 6e9e929 | 2fbff71b | now |
| --- | --- | --- | --- |
| A shared volume is taken over on the same host, a successor writes and exits, and the former writer reconnects by name | refused | overwrites | A takeover ends a shared volume's writers |
| A second process opens an attachment's socket after a restart of the gateway, before the guest has reconnected | read-only | writes, and the guest overwrites that | Read-only. The host table has the socket's writer (376b54e4) |
| A process that 6e9e929 has fenced runs across the upgrade | | is admitted | Refused, if its gateway saved the fence in `state_dir` (5cdf3b6a) |
| `detach` succeeds on one replica, while the gateway reaches the other two and not etcd. The guest then sends a write | not run | never acknowledged, but the next owner adopts it | Unchanged. It precedes every request of a successor |
| A forwarder closes its connection to an attachment's socket, a second guest writes there, and the forwarder resends | read-only | overwrites | Unchanged, and tested as the rule "one guest for each URI" |

The last case has no cheap fix. fio's parent process closes its connection in the same way, so the close must free the socket. Refusing the forwarder after any later process would let
`qemu-img info` lock a guest out, and refusing it only after a write needs a change of the host table on the data path.

## Randomized driver

Six volumes, two of them under `majority`, have guests that open by name, a Unix attachment, TCP or TLS. Each guest has two blocks, and compares every read with its last write or its predecessor's.
An ended guest keeps running, and no request that it starts may succeed. Each episode injects up to three faults, runs commands, may replace etcd, and then requires progress of every attached guest.

| | 2fbff71b | with the fixes |
| --- | --- | --- |
| runs, episodes | 7, 235 | 2, 30 |
| requests | 193,857 | 30,763 |
| ended guests | 1,026 | 149 |
| losses, reported and unreported restores of etcd | 12, 22, 10 | 1, 2, 3 |
| wrong reads, served ended guests, lockouts | 0 | 0 |

The faults were kills, stops and pauses of each daemon, a deleted `state_dir`, a gateway without etcd, and stalled or reset TCP connections. The commands were detach, takeover, migration, share, evacuate,
forced deletion with a reused name, resize and snapshot. Three further runs stopped because the driver took a correct refusal for a lockout; it was corrected, and they are not counted.

## Directed checks

- **Authorization:** another certificate, no certificate, another uid and another gateway reached no volume or snapshot, and `LIST` showed only the certificate's own exports. Each TCP refusal named `volume attach`.
  A detached or foreign Unix client gets only a missing socket or a closed connection, which can name no command.
- **Snapshots:** none of 20 readers of a deleted or detached snapshot was served again, without a fault of etcd, after its loss, or after either kind of restore.
- **Upgrade from 6e9e929,** stopped and crashed, with running guests, and then a loss of etcd: 36 of 36 checks each, of data, snapshots, attachments, sharing, a migration and fences. Two failed before 5cdf3b6a.
- **Scripts of former bugs:** 26 of 37 pass unchanged. The other 11 use a removed interface, and pass on attachments with their final assertions.
  Two needed more than a new set-up: a TCP attachment now ends only by `volume detach`, and sharing again replaces `volume unfence`.

## Converted tests

The merge removed 195 test names. The implementing models' tables were compared with that list, and the changes of the socket writers', explicit attachments' and migration tests were read. The other successors were not compared line by line.

- Four tests of a socket's writer had been weakened to match the second finding. Their former assertions are back, except that the writer is not kept when the host table is deleted.
- The `ForeignAccess` checks are unchanged, and have lost the waiver for `unfence`. The simulator's workload is weaker: no second long-lived writer joins a socket. Three scripted scenarios and two planted bugs cover that.
- The two planted bugs of snapshot bindings have no successor, since that code is now in the gateway. Cluster tests cover it.
- Failover by plain name need not return to the fault runner. Its one process cannot come back once it is replaced, and the runner still moves volumes between gateways. The simulator and
  the cluster tests cover the replacement. The runner restores ended ids with `--id`, so it does not show that a detached client stays refused.
