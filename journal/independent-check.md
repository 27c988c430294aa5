# An independent check of the promises

Model-labelled: a model that had written none of the code ran this check, with its own NBD client and checker. It then wrote
some of the fixes below, and no other model has reviewed those.

## Method

| promise | check |
| --- | --- |
| P1, P2 | Three connections for each volume send reads, writes, trims and zero writes from 512 bytes up, including sequential writes into holes. Each sector has one writer, and names its write. A read must return a write that was sent, none older than the last acknowledged one, and none older than an earlier read's |
| P3, P4 | Scripted cases accept a refusal or the newest data, and export a quarantined or unproven replica |
| P5 | Every image equals what a client reads |
| no automatic action destroys the last valid copy | Seeded combinations: A misses writes, B is wiped, rolled back or damaged, and C has corrupt, zeroed, misdirected or reverted blocks and checksums. They return in any order, with crashes and drains. Each block always has one intact copy, so all must be readable in the end |
| attachments, control plane, space, isolation | The reported faults of 0.1.0 and variations, through the CLI, signals and `qemu-io` |
| the upgrade | A 0.1.0 cluster with a stale replica, two quarantined ones and an interrupted resync, stopped or killed |

The checker rejected all of 60 altered histories. Three cases were run against 0.1.0 to show that they can fail. Two of them passed there at
first: one restart too many had repaired the damage, and the replacement came in the wrong order. They were corrected until 0.1.0 failed.

## Faults

| fault | cause | result |
| --- | --- | --- |
| One lost write on C and a replaced B cost a whole MiB that was valid on A. 3 of 140 combinations | C's page of checksums fails its digest. The resync marked A's blocks as lost unless a bitmap proved them current, and a rebuilt source's bitmap had every region | The target compares the region's digest with every source first. A resynced replica keeps only its source's and the stream's regions. The bitmaps advance when a member leaves |
| A displaced guest overwrote its successor's data | Its gateway missed the takeover, etcd lost the fence, and the other gateway restarted | A gateway fences those of its clients that a rebuilt record lacks |
| A deleted volume's guest wrote to the next volume of that name | etcd lost the fence, and the running gateway adopted the loss | The gateway keeps the fence, and writes it to the next record |
| Two guests wrote through one attachment's socket | All its connections counted as one client | A second process gets a read-only export while the first is connected |
| A detached volume stayed degraded | The controller had marked a node as slow, and owned the volume too briefly to measure it again | The controller marks no node as slow |
| Old data after a copy of etcd's directory was restored, with one stale, one blank and one damaged replica | Witness counters attest to a copy that is newer than they are | **Not fixed.** The limits now name it. Refusing instead would need an operator whenever a power loss destroys two disks of a volume |
| Old data from a write that a disk lost under 0.1.0 | The migration builds the tree over what the table holds | **Not fixed.** The upgrade steps now start with a scrub |

The digest comparison alone seemed enough for the first fault. It was not: an early ejection had excluded the only source with the digest.
The first two simulator scenarios for the bitmap passed without the fix, which only its planted bug showed.

## Results

| run | faults | acknowledged writes; checked reads | violations |
| --- | --- | --- | --- |
| four local runs of 150 s, on tmpfs | 243 kills, pauses, wipes, rollbacks, reverted blocks and scrubs | 229,947; 153,190 | 0 |
| two local runs of 100 s, after the last fix | 87 of the same kinds | 119,712; 79,756 | 0 |
| five machines, about 4 min | 9 power losses, 3 of them of all nodes and etcd members; 12 partitions; 11 gateway kills | 85,521; 56,944 | 0, and all 12 exports were equal |

After the fixes, 91 of 94 combinations recovered every block. The other three had a majority quorum, a killed owner and two faulty disks, and refused I/O.

## Left alone

Early ejection costs redundancy where latency is uneven. On the five machines all four volumes still had two members about 75 s after the last fault, because a node
counted as slow. They returned to three when the load ended. A seventh local run failed its 90 s limit for the same reason, on a saturated machine, so its history was not checked.
Meanwhile `volume scrub --wait` read two replicas and exited with 0.
