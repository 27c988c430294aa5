# Snapshot readers

A review by another model listed five faults on the readers' side. [docs/internals/snapshots.md](../docs/internals/snapshots.md) describes the result.

## The proof of a read

I had assumed that a replica which is neither resyncing nor quarantined has the content of some position. A discarded history breaks that: the replica is blank, and keeps its
partly resynced blocks. A node now also requires a history.

Random seeds did not look there, because the state lasts milliseconds. They now cut a resync target off from its peers, promote during its resync, and pause the owner after the discard.
With the fix reverted, 5 of the first 1,500 `--snapshots` seeds returned wrong data.

Reading the code showed a second fault. A search for data read the volume's checksums first and the directory last. A member that lags under `majority` could
supply checksums from before the snapshot, catch up, and so report written blocks as holes. The scan now begins with the directory.

## Corrupt copies

| option | result |
| --- | --- |
| Keep each finished block, and continue on the next replica | Built. It does not help if the directory, the map and the data are valid on different replicas |
| Cache all valid blocks of a query | Not built: a diff can read gigabytes of map pages |
| **Also ask the other replicas for a reply's corrupt blocks** | Built. A copy counts if its position or its checksum is equal, so this works during writes too |

A reader cannot write. It requests a scrub, at most once a minute for each node. A list of suspect blocks in the record would repair sooner, but is one more mechanism, and a disk with one corrupt block needs the scrub anyway.

## Members that have not been compared

A snapshot of format 2 shares blocks with the volume, and one replica served them before the owner had compared the migrated members.

| option | result |
| --- | --- |
| Wait for `are_members_compared` | Not built: a snapshot would be unreadable for as long as no owner can finish the comparison, although the volume itself is readable |
| Compare each reply with the other replicas' | Not built: replies are comparable only at equal positions, and a guest's writes change those |
| **Run the whole query on every replica** | Built. A snapshot is equal at all positions. Reads must agree, and searches for data are united |

One case remains, which no process can detect: a build of format 2 read the old block from the stale replica, and saved it on all of them.
My first test of the search passed with its planted bug, because its old block was not a hole.

## Reused names

The binding of a client and a name to a snapshot's id is one etcd key. In the volume's record it would contend with generation changes and count against 128 attachments; in a local file it would miss a TCP client that reconnects through another gateway.

Only `NBD_CMD_DISC` ends a binding, since a proxy's restart also closes a connection. So a deletion now fails reads and keeps the connection: QEMU then exits and disconnects, where it used to reconnect.
A reconnect does not replace an interrupted connection. Over TCP it may be another program on that host, whose disconnect would free the first. The price is that an interrupted TCP host needs `snapshot unfence` after the name is reused.

## Interrupted creations

| option | result |
| --- | --- |
| A deadline in the request | Depends on clocks |
| Delete a snapshot that no requester has confirmed | A restored etcd backup would delete a snapshot whose command had succeeded |
| **The requester repeats its request, and confirms the result** | Built. An unwritable owner drops the request. A snapshot that is taken anyway is listed as `unconfirmed` |

The mark is only in etcd. After a rebuild from an empty etcd, such a snapshot is `ready`.

## Backups

The old commands ignored the status of `nbdinfo` in a pipe, and changed the only copy in place. Each `qemu-img` is also a new client, so no binding protects the loop. The script now names copies by id, and compares the id before and after. The tests extract it from the manual.
