# Group snapshots

A guest's disks need one point in time, although their owners may be different processes. The snapshots are consistent if all owners hold new writes at one common moment.

| option | why not |
| --- | --- |
| Owners hold during an agreed interval | It trusts clocks, and a paused owner would break it silently |
| A channel from the controller to the gateways | None exists, and it would need its own fencing |
| Create the snapshots only after all owners hold | The commit would follow two writes of etcd, instead of overlapping them |
| **Each owner reports its hold in its record, and ends it when the requester has seen all reports** | Built. A timeout only aborts, and the record's swap fences a former owner |

One transaction commits the snapshots, and needs every record's last phase. So any process can abort in any one record, and nothing depends on the controller's survival.
The loss of a request lists the snapshot as unconfirmed, instead of deleting it.
Two phases precede the snapshot area, since a failed group would otherwise limit its other volumes to 4 TiB.

## A restore of etcd

At first the commit listed the snapshots, and each owner cleared the directory's unconfirmed flag afterwards. A restore between the two brought the request back, and its abort deleted a listed
snapshot, while other volumes kept theirs as complete. The command also succeeded after 15 s without those confirmations.

etcd is the log of this two-phase commit, and an owner cannot tell a restored request from one whose requester has died. So the directory must say what may be deleted.

| option | why not |
| --- | --- |
| Never delete, and list every aborted snapshot | Aborted attempts are common, and their names would block the next one |
| Make the snapshot permanent before `Taken` | A controller's crash, which also ends the holds of its detached volumes, would leave a partial group without any restore |
| The same, and let the reconciler derive the outcome from all members | It blocks the other volumes' snapshots while one member is unavailable |
| A witness round between the commit and the listing | It is atomic under every restore, but rounds pause for 5 ms per node: 4.5 s at 900 nodes |
| Delete a tentative snapshot whose request is lost | A promoted replica can hold a once complete snapshot with that flag |
| **The commit makes the snapshots pending. Each owner clears a tentative flag and lists its own, and the requester confirms once all have** | Built. It needs no new field in etcd, and ends like a single snapshot's creation |

It costs one write of the directory and two of etcd, all after the hold. A requester that dies after the commit leaves unconfirmed snapshots on all volumes, until its request is resumed.
A restore between the commit and the last owner's write can still leave a group on only some volumes. So can a promotion during the command, since the promoted replica's flag proves nothing. Those snapshots are all unconfirmed, and the command fails.

## What the tests found

- A takeover during a volume's first request left `is_loss_scan_pending` set for good, because no scan runs without an area. Single snapshots had that too.
- Two planted bugs survived at first, because a second guard covered each. They now remove both.

## Results

| test | commands | groups | inconsistent or partial |
| --- | --- | --- | --- |
| Simulator, 3,000 seeds with one fault in each command (`GROUP_SEED_COUNT`) | 15,000 | 12,564 | 0 |
| The same with the tentative flag, 1,000 seeds | 5,000 | 4,215 | 0 |
| Real processes, with SIGKILL to the command, a gateway or the controller (`GROUP_CRASH_COUNT`) | 60 | 48 | 0 |

The first and last rows ran before that flag. The model that wrote the feature also wrote these checks.
