# Seven snapshot seeds that were faults of the simulator

These failed at `5065dd7` with `--snapshots`. No trace showed a fault of the product. Each converges with only the corrections below on top of that commit.

| seed | trace | correction |
| --- | --- | --- |
| 6446713, 6263260 | The controller had marked a node as slow, and released the volume before probes cleared it. The real controller marks none | Both build their monitor with `NodeMonitor::for_owner` |
| 6079967 | A fenced owner executed a deletion from a restored record on one replica, which was then promoted. The oracle never saw that record | It takes the deletion requests of every stored record |
| 6372008 | Zeros were written over lost blocks, which are saved as lost and so appear in a diff. Only tracked blocks were allowed that | An untracked block is too, if it may be lost and a write has covered it |
| 6299431 | A member with a corrupt table was ejected as slow before the scrub's last 64 blocks. Their checksums counted as blocks of deleted snapshots | The last scrub is repeated until it has read three replicas, and the run fails if none does |
| 6369543 | The check's wipe followed a restart of etcd, with `min_write_replicas` 1. The record could not be confirmed, and the operator promoted a partly resynced replica | The check of last copies skips a snapshot that such a promotion must damage |
| 6111174 | After a restore, a fenced and partitioned owner repeated the backup's `InSync` for a node that its successor was resyncing | An unchanged state is not checked after a restore while the node has a later fence than the record |

The last one stays visible: a restored record shows its backup's states until an owner reaches the nodes.
