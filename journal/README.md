# Journal

The journal records why mirrorvol is built as it is: each problem, the options that were tried, their numbers, and the wrong guesses.
An entry describes the code of its time, and a later one may replace it. The [internals manual](../docs/internals/README.md) describes the present.
Models wrote the code and these entries, so every review in them is model-labelled.

Older entries use terms that were renamed since:

| former term | present term |
| --- | --- |
| floor | acked position |
| gap | etcd restart |
| seal | clean release |
| departure | peer dirty set |
| fence of a client, permit | replaced by the list of attachments |

## Key design decisions

1. **[Lineage instead of counters](01-md-and-drbd.md).** Event counters and UUID pairs cannot always tell an old mirror from a diverged one, so each replica keeps a hash chain of its generations.
2. **[A protocol without I/O](protocol-core.md).** The owner and the node are state machines, which the daemons and the simulator both run.
3. **[Proofs after a rollback](evidence-of-later-writes.md).** A replica is current only by evidence, and any trace of a later write overrides a proof.
4. **[The witness quorum](witness-quorum.md).** Half of the nodes record each new assignment, so after a power cut a dead node stops only its own volumes.
5. **[Attachments are an allow list](attachment-allow-list.md).** A lost deny list admitted writers, whereas a lost allow list admits nobody.
6. **[One log for each node](storage-write-path.md).** A write, its checksums, its position and its bitmap bit become durable in one commit.
7. **[The second copy of a write stays](second-copy.md).** Why each write still goes to the log and to a raw image.
8. **[The digest tree](digest-tree.md).** A checksum cannot show that a block is the newest, so a tree verifies the checksums.
9. **[What a resync copies](resync-method.md).** Regions, exact sets of blocks and checksum comparisons, measured against each other.
10. **[The latency target wins](latency-first-pacer.md).** A resync yields to the latency that it causes, and has no minimum rate that could override that.
11. **[One failure detector](health.md).** A node is judged by the time for which requests waited for it alone.
12. **[Deferred announcements](deferred-announcements.md).** A write costs each replica one message, one commit and one reply.
13. **[Offload threads](offload-threads.md).** A sparse write stays on one thread, and a busy volume uses several.
14. **[Snapshots inside the volume](snapshots.md).** Old blocks are saved by ordinary replicated writes, so resync and repair cover them.
15. **[Format negotiation](format-negotiation.md).** Daemons write only the active format, which permits rolling upgrades and a rollback.
16. **[A simulator with one exemption](strict-oracle.md).** Every error needs its own fault, and only a write without any trace may be lost.

## Other entries, by subject

The records of single bugs have [their own index](bugs/README.md).

### Replication and proofs

- [Writes during a generation change](writes-during-changes.md)
- [The cost of a long lineage](lineage-segments.md)
- [What a returning replica has missed](departures.md)
- [Acknowledgement on a majority](majority-acknowledgement.md)
- [Status asks the members of a majority](status-asks-majority-members.md)
- [Proceeding without a machine](proceeding-without-a-machine.md)
- [A rollback of every copy of a write was not detected](rollback-of-every-copy.md)
- [Keeping the last valid copy of a block](lost-blocks.md)
- [Conflicts are marks on the replicas](conflict-marks.md)
- [The interface between I/O and the replicas](io-interface.md)
- [Two leads that showed no bug](protocol-leads.md)
- [Which returning replicas are quarantined](recorded-forks.md)
- [The position of an owner without a generation](final-position.md)
- [Checks that could not fail](needless-exemptions.md)
- [The waits that remain](necessary-waits.md)

### etcd, its restores and its load

- [A restored etcd](etcd-continuity.md)
- [Three rules for a restored etcd](restore-rules.md)
- [Stale reads and lost watch events of etcd](stale-etcd-reads.md)
- [Faults of etcd that stopped guests](control-plane-faults.md)
- [etcd under 900 nodes](etcd-load.md)
- [The control plane when a rack fails](rack-failure-control-plane.md)
- [The size of etcd](etcd-size.md)

### Resync and pacing

- [Catching up faster than a rack fell behind](catch-up.md)
- [Pacing a resync](resync-pacing.md)
- [One pacer instead of three](one-pacer.md)
- [Latency from outside the node](latency-outside-the-node.md)
- [Resync targets that cannot keep up](slow-resync-targets.md)
- [Two limits of a resync that stay](limits-of-resyncs.md)
- [A small writer beside a bulk writer](bulk-writers.md)
- [Scanning sparse volumes](sparse-scans.md)
- [All nodes of a resync see the same latencies](shared-latency-reports.md)

### Failure detection

- [Slow nodes](slow-nodes.md)
- [Waits for a replica that has stalled](stalled-replicas.md)
- [A silent member, and what the oracle knows of sessions](silent-members.md)
- [Overload](overload.md)
- [A rack's failure and return](rack-failure-and-return.md)
- [Slow nodes in a noisy fleet](noisy-fleets.md)

### Storage engine

- [Detecting old files, and testing recovery](storage-recovery.md)
- [Large writes past the log](log-bypass.md)
- [Installs are written once](unlogged-installs.md)
- [Checkpoint pacing and the healthy tail](checkpoint-pacing.md)
- [Checkpoints yield to commits, and four commits overlap](checkpoint-rate.md)
- [A checkpoint starts early, and yields for longer](checkpoint-slack.md)
- [Trims are punched in the background](background-punches.md)
- [Tables far larger than memory](cold-tables.md)
- [What a block costs the storage engine](engine-catch-up.md)
- [Thirty nodes on one disk](shared-disk.md)
- [Full disks](full-disks.md)
- [The real disk backend against the simulated one](disk-conformance.md)
- [Checkpoints yield to a resync](checkpoints-yield-to-resyncs.md)
- [Checkpoints store a large bitmap as a base and a difference](incremental-bitmaps.md)
- [Sharing a node's disk among its volumes](fair-admission.md)

### Threads, links and CPU time

- [Threading and transport](threading-and-transport.md)
- [Shards](shards.md)
- [Sparse links](sparse-links.md)
- [What a write costs a node](node-wake-ups.md)
- [The wake-ups of a sparse write](sparse-write-wake-ups.md)
- [What a loaded request costs](data-path-cpu.md)
- [Bounding the gateway's memory without starving a volume](gateway-memory.md)
- [The speed work of 4ff214f](reverted-speed-work.md)
- [Attempts on the CPU time of 900 nodes](fleet-cpu.md)

### Clients and frontends

- [Attachments](attachments.md)
- [The host's table of plain names](host-table.md)
- [The ancestors of an attachment list](list-ancestry.md)
- [The end of a migration needs evidence, or the operator's choice](end-of-a-migration.md)
- [Requests of a lost NBD connection](nbd-reconnect.md)
- [vhost-user-blk](vhost-user-blk.md)
- [A real guest: migration and growth](guest-test.md)
- [Ending a snapshot's reader without its gateway](snapshot-attachment-lease.md)
- [Whether a write may be repeated](repeated-writes.md)
- [Readers come and go without a takeover](readers-without-a-takeover.md)

### Snapshots, clones and backups

- [Snapshot readers](snapshot-readers.md)
- [Damaged snapshots, and guests that do not depend on them](snapshot-damage.md)
- [A resync must not destroy a snapshot's last copy](snapshot-dependencies.md)
- [Reads of old snapshots](snapshot-map-cache.md)
- [Group snapshots](group-snapshots.md)
- [Clones](clones.md)
- [Reverts and backups](reverts-and-backups.md)
- [Clones, reverts, groups and rebuilds in combination](combined-features.md)
- [A clone's cursor as a hint](clone-cursor.md)

### Controller and API

- [The controller](controller.md)
- [Placement](placement.md)
- [Moves of nearly empty replicas](nearly-empty-moves.md)
- [Hosts, and records of gateways and controllers](hosts-and-daemon-records.md)
- [Idempotency keys](idempotency-keys.md)
- [Labels and renames](labels-and-renames.md)
- [Getting each volume's load to the operator](volume-load.md)
- [Evidence that a node works](node-evidence.md)

### Access

- [Revocation and named tokens](access.md)
- [Rotation of the authority's key](authority-rotation.md)
- [Roles in etcd](etcd-roles.md)

### Restarts and upgrades

- [Keeping connections across a gateway's restart](gateway-restart.md)
- [A node's planned stop](planned-stop.md)
- [Upgrades: the cluster's format, and data from before the digests](cluster-format.md)

### Simulator

- [The simulator, and what it found](simulator.md)
- [Why a million seeds missed the loss of last copies](simulating-last-copies.md)
- [The simulator excused losses that an intact replica could have prevented](narrowed-exemption.md)
- [Liveness failures of the seeds, and the checks that had hidden others](simulator-liveness.md)
- [Seven snapshot seeds that were faults of the simulator](snapshot-seeds.md)
- [Three snapshot seeds at `58f2cf2`](unverified-pages.md)
- [Failing seeds of the simulator](open-seeds.md)

### Checks on real processes, and reviews by other models

- [The fault runner](fault-runner.md)
- [Recovery on real processes](recovery-on-real-processes.md)
- [An independent check of the promises](independent-check.md)
- [Check of the allow list](allow-list-check.md)
- [An independent check of reloads, handoffs and unlogged installs](check-of-restarts-and-installs.md)
- [An independent check of clones, reverts, groups and backups](check-of-clones-and-backups.md)
- [The check of release 0.2.0](release-check.md)
- [Review against the specifications](specification-review.md)
- [Check of the changed tests and oracle verdicts](checked-test-changes.md)

### Measurements

- [The speed targets](targets.md)
- [Why 600 volumes on one disk miss 10 ms](host-disk-limit.md)
- [Figures of earlier builds](earlier-figures.md)
- [The baseline](baseline.md)
- [Runs of release 0.1.0](results-0.1.0.md)
- [Measuring the tail](measuring-the-tail.md)
- [Where the main job stands after the rework of its tail](main-job-measurements.md)
- [What the fixes cost on the main job](cost-of-the-fixes.md)
- [The main job on separate machines](fleet-runs.md)
- [The nodes' CPU time with 900 nodes, before and after the new pacers](fleet-cpu-comparison.md)
- [Where the time of a rack's resync goes](where-the-time-goes.md)
