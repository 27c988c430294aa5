# Group snapshots

A guest's disks need one point in time, although their owners may be different processes. The snapshots are consistent if all owners hold new writes at one common moment.

| option | why not |
| --- | --- |
| Owners hold during an agreed interval | It trusts clocks, and a paused owner would break it silently |
| A channel from the controller to the gateways | None exists, and it would need its own fencing |
| Create the snapshots only after all owners hold | The commit would follow two writes of etcd, instead of overlapping them |
| **Each owner reports its hold in its record, and ends it when the requester has seen all reports** | Built. A timeout only aborts, and the record's swap fences a former owner |

One transaction lists the snapshots, and needs every record's last phase. So any process can abort in any one record, and nothing depends on the controller's survival.
The directory's flag for an unconfirmed snapshot also marks a hidden one, so the loss of a request lists the snapshot instead of deleting it.
Two phases precede the snapshot area, since a failed group would otherwise limit its other volumes to 4 TiB.

## What the tests found

- A takeover during a volume's first request left `is_loss_scan_pending` set for good, because no scan runs without an area. Single snapshots had that too.
- Two planted bugs survived at first, because a second guard covered each. They now remove both.

## Results

| test | commands | groups | inconsistent or partial |
| --- | --- | --- | --- |
| Simulator, 3,000 seeds with one fault in each command (`GROUP_SEED_COUNT`) | 15,000 | 12,564 | 0 |
| Real processes, with SIGKILL to the command, a gateway or the controller (`GROUP_CRASH_COUNT`) | 60 | 48 | 0 |

The model that wrote the feature also wrote these checks.
