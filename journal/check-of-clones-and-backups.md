# An independent check of clones, reverts, groups and backups

Model-labelled: a model that wrote none of these features wrote a recorder, outside this repository, and ran it. All runs used release builds and data in memory, on 32 shared cores at a load average of 30 to 125.

## Method

Each of 3 to 6 processes keeps a family of up to 7 volumes on two local clusters, and runs random commands on it: snapshots, groups, clones at any depth, reverts, imports, renames, growth and deletions.
Guests send up to 16 writes, trims, zero writes and reads at once over NBD, to disjoint sectors that often share a block, and resend each write until it is acknowledged.
So each read has one valid result, even for zeros. The checked ranges cross the pages of the snapshot maps and of the zero marks, and the parent's partial last block. The copy is limited to 512 KiB/s.

| promise | check | count |
| --- | --- | --- |
| The copy replaces no write, and a clone returns no zeros for its parent's data | Each read equals the model, which starts as the parent | 7,038,528 reads, of all volumes |
| A snapshot holds every write that was acknowledged before its command | One instant of the command explains every sector | 445 |
| A group holds no write that was sent after the acknowledgement of one that it lacks | One instant explains every sector of all members. After a failure, all are `complete` or none | 223 |
| A snapshot never changes | Reads on long-lived connections, while others are created and deleted | 44,318 |
| No client sees a revert half done | The whole volume equals the snapshot, or after a failed command one of the two contents | 156, and 41 failed |
| A delta applies wholly or not at all | The same, also for truncated streams and changed bases | 95, and 42 failed |
| A stream or a diff has every change | The recorder's own decoder applies it to the model | 434 and 90 |
| Exports include the parent, and replicas are equal | Images of volumes, snapshots and replicas equal the model | 778 |
| Block status hides no data | No range with data is reported as zero | 449,963 |

The 221 faults were 96 kills, 49 pauses and 39 restarts of nodes, racks, gateways, controllers and etcd, 9 wiped nodes, and 9 backups, 11 losses and 8 restores of etcd.
Each loss or restore was followed by a rebuild. In five of the eight runs, most faults struck within 200 ms of a command's start. **No check failed.**
A run that altered one value in each kind of comparison, and one interval in each group, was rejected in each kind that it reached twice. It did not alter block status.

The recorder cuts no links or power, corrupts no file, and has no vhost-user client.

## The fault runner

| seed | commit | protocol | faults | result |
| --- | --- | --- | --- | --- |
| 9108, 9110 | 2cd00110 | NBD, vhost-user | 60 each, of all kinds | pass |
| 9201, 9202 | 6a3a1830 | vhost-user, NBD | 5 each of the pinned `bitmap-power-loss` | pass |
| 9204 | 6a3a1830 | vhost-user | 22, from `clone-copy` and `interrupted-revert` | pass |
| 9203 | 6a3a1830 | vhost-user | 55, of all kinds | `StaleRead` |

In seed 9203, a write through one gateway stayed unanswered for 5 s while both members were down. The runner's client at the other gateway took over, read that write's data and overwrote it.
The first gateway then repeated the write and answered it. That is the documented repetition, seen by a second writer, so the later-answered write won and the history is not linearizable.
Without the 14 reads that returned another gateway's unanswered write, the rest of that history passes. The checker stays as it is, since an exemption would also excuse a duplicate over NBD.

## Repetition at 4ae3bebc

The fault runner passed seed 9301 over NBD and seed 9302 over vhost-user, with 103 faults. The recorder ran three times, with 70 faults. It now also requires the former content whenever a failed command says so.

One run reported a volume with a delta's content but without its snapshot. That was the recorder's error: the source had been reverted, so two of its snapshots were equal, the volume had imported the first,
and the second's delta was rightly refused. The check now requires that the content has changed, and the third run repeats that seed.

## Other findings

- Two renames failed with "changed during each of 10 attempts". In the traced one, another controller took the degraded volume for its resync after each clean release. An idle cluster did not reproduce it.
- A snapshot's open connection fails after a rename or a deletion of its volume with the text of a timeout, "too few current replicas answered".
- Simulator seed 304001171 of `--profile reverts --snapshots --clones` fails with `WrongSnapshot`, and stays open. An uncommitted member of a group gets a deletion request while the volume is read-only,
  and is listed after two promotions, a restore of etcd and a rebuild. The probable cause is that an owner hid it, which the oracle took for its deletion. The trace does not show the list, so that is unconfirmed.
