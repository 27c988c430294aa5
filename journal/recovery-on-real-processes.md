# Recovery on real processes

The simulator had covered the protocol's recovery paths before any of them ran on real processes. The question was what the
daemons, the controller's view and the CLI would add. Tests in `crates/mirrorvol/tests/cluster/` then drove each path through
the commands that an operator uses. They found no lost write and no wrong read. They found these faults, all but one outside `core`.

| fault | how it showed | fix |
| --- | --- | --- |
| An empty etcd closed every attached volume | the load test stopped 1 s after etcd was emptied, with "the volume was deleted" | below |
| The controller answered from its old view after etcd was emptied | `volume list` succeeded right after the loss | a view ahead of etcd's revision waits for its reload |
| A finished rebuild was undone | once, on a loaded machine: a call that began before the loss was repeated after the rebuild, and saw a lower revision | a rollback is reported once |
| A resync restarted for each corrupt block of its source | 20 such blocks per source in 16 MiB took about a minute, mostly in 2 s backoffs | an attempt collects up to 512 before it ends |
| `volume scrub --wait` never returned on a read-only volume | a test hung | it fails after 3 s, and the scrub stays pending |
| A volume on full disks was reported `unavailable` | it served reads meanwhile, and the status said to start running nodes | it is `read_only`, and the options depend on the disk's state |
| The status offered to promote blank replicas | reading the options of an unavailable volume | owners report each idle replica's last generation |
| `cluster rebuild` lacked the `--lost-node` that its messages named | reading the messages | added |

## A missing record

The coordinator took a missing record for a deletion. That is right unless etcd lost data, and then it disconnects every guest at once,
although the replicas still fence the owner and can keep serving. Two options:

- Read the volume's tombstone. It is exact, but tombstones expire and belong to the controller.
- Ask whether the cluster record vouches for the metadata, and otherwise treat the answer as a timeout. This needs no new state, and the
  coordinator already handles an etcd that does not answer. It was chosen. The retry waits 1 s instead of 20 ms, because every volume does it.

## A restore that nothing detects

The witness counters advance about once a minute, and a stale node has by definition not seen the later state. If only such a node runs after a restore,
its replica matches the restored, sealed record. Advancing the counters more often does not help: the nodes that know are down. The operator does know,
so `cluster rebuild --restored` marks the metadata first, which makes the rebuild wait for the absent nodes.

## Wrong guesses

- Read errors were expected to leave a disk usable. A repair writes part of a page of the checksum table, the kernel reads that page first, and the
  write fails. The disk then counts as failed, which is safe, so the test restarts the nodes instead.
- A rebuild right after etcd returned was expected to find all nodes. They register again only at their next lease renewal, and the rebuild
  correctly refused the volume. The runbook therefore waits for `node list`.
