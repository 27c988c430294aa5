# The speed work of 4ff214f

That commit restored unreleased work, which mixed fixes with speed work and restructuring. A later change kept the fixes, and reverted what could be separated.
The other journal files still describe the reverted parts. Nothing was timed again.

Since then, [deferred announcements](deferred-announcements.md) have replaced both deferrals, and the disk's own workers [have returned](sparse-write-wake-ups.md).

## Reverted

| part | its risk | journal |
| --- | --- | --- |
| The removal of the node's shards, staging and verifier | A released configuration file with `shard_count` failed | [shards](shards.md), [wake-ups](node-wake-ups.md) |
| The deferral of `Advance` by 100 ms. It is 8 ms again | A crash within 110 ms of a write, instead of 20 ms, left no evidence of its acknowledgement | [sparse links](sparse-links.md) |
| The gateway's balancer, movable sockets and shared links | Tasks and sockets changed threads under load | the same |
| The log's deferral of 1 s | A missing `request_commit` would delay a reply | [one disk](shared-disk.md) |
| Overlays that are planned and dropped in parts | One more state of a checkpoint | the same |
| Huge pages by write rate, the disk's own workers, the log's read-ahead, and the polling threshold | More threads and `unsafe` code | the same, [recovery](storage-recovery.md) |
| Direct writes beside streamed blocks | Recovery punched holes block by block | [one pacer](one-pacer.md) |
| Lineage segments, in memory and in checkpoints | Checkpoints appended to a slot that they did not rewrite | [segments](lineage-segments.md) |

## Kept

| part | reason |
| --- | --- |
| The single pacer | It is also a fix: the three earlier ones missed the promised minimum rate of a resync |
| Links, not the coordinator, defer `Advance` | Restoring the coordinator's timer failed three tests of the failure detector, whose reports follow the ticks |
| The reserve for retained writes | It fixes idle replicas that filled a file system, and seed 20160164 |
| Writes during a generation change | It fixes writes that stopped while etcd did not answer a commit |
| The failure detector, the coordinator's names and modules, `Sequence` and `Epoch` | **Not separated.** The fixes of that commit and the later ones are written on top of them |
| Batched commits, the address resolver and `is_settled` only in controllers | **Not separated,** and no fix is known to depend on them |

The disk format stays 3. Fixes need its `Abandon` record, the bitmap's departures and the generation of a resync's stream.
