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

# Second check, at 6563faf

Model-labelled: another model that had written none of the code ran it, with a new NBD client and checker outside the repository. 22 of the runs used 4b71e40.
The data directories were on tmpfs, with logs of 4 to 16 MiB and an `io_timeout` of 3 s in most runs, on a saturated machine.

## Method

Three connections send reads, writes, trims and zero writes of 512 bytes to 350 KiB. Each sector names its write. Each of 21 scenarios ran under `all` and `majority`.

| promise | check |
| --- | --- |
| P1, P2 | A read returns the last acknowledged write or a later one, and none older than an earlier read's |
| P3, P4 | Stale, blank and rolled-back replicas, and a restored etcd, give a refusal or current data. Quarantined replicas export intact |
| P5 | Each replica's export equals a client's read. In 126 runs the stopped images were compared too, with their snapshot areas |
| the last valid copy | Each block always has an intact copy, so all blocks and snapshots must be readable in the end |
| snapshots | Each is a crash-consistent state from during its command, and never changes. `snapshot diff` covers every changed sector |
| attachments | No request succeeds after a detach. A second process cannot write. A reconnect reaches no later snapshot of that name |
| control plane | No request fails while etcd or the controller is killed or paused, or a reader is detached |
| space, growth, migration, upgrade from a8a0650 | The same checks, with snapshots and crashes |

The scenarios vary 18 of the failures that two earlier checks had reported. Not checked: TCP clients, `--bump-revision`, a full etcd,
a 0.1.0 cluster, and snapshots under power loss or partitions. The checker rejected all of 204 histories with one altered read.

## Results

| tool | runs | faults | acknowledged writes; reads; snapshot reads | wrong answers |
| --- | --- | --- | --- | --- |
| the new checker | 226, with 1,156 snapshots | 2,020 | 340,839; 239,094; 100,644 | 0 |
| the fault runner, seeds 9101 and 9102 | 2 | 121 | 101,811; 99,201; none | 0 |

20 of the 226 runs failed:

| runs | finding | cause | result |
| --- | --- | --- | --- |
| 8 of 8 scripted, 4 of 12 random | **One lost write on one disk makes up to 255 valid blocks unreadable for good.** The random runs, with one faulty disk and crashes, lost 100 to 644 | See below | **Not fixed** by this check |
| 6 | A and B are rolled back, and C has only a corrupt watermark. The volume refuses I/O, and status offers C's promotion first. That damages every snapshot, and the resync overwrites those that A still served | The owner takes a promotion as consent to that damage, but its preview named no snapshot. One of the 6 ended at the refusal, by an error of the scenario | The preview now warns, and the scenario accepts an announced loss. A's snapshots are still not kept |
| 1 | Under `majority`, one member is rolled back to before the head and everything crashes. The volume refuses I/O with all nodes up | The limit for a blank member applies to one without the head too | The limit now says so, and the random scenario omits that combination |
| 1 | A fourth replica remained after 100 s | The check was wrong: three replicas were `in_sync`, and a rebalancing waited for a scrub. Two scrubs of 10 MiB each took over 30 s under load | The check permits a surplus replica until the load ends |

### The lost MiB

1. A is down. The guest writes a MiB on B and C.
2. C's disk loses one of those blocks with its checksum, so C has lost the checksums of that MiB.
3. B is killed. A returns and is resynced from C, without those blocks.
4. The guest writes one block in that MiB.
5. B returns. Its resync gives its other 255 blocks `Checksum::LOST`, although they are valid and current.

C's bitmap has its base at A's departure, so the writes of step 1 count as possibly missed by B. Step 4 defeats the proof by the region's digest.
A limit covers the case, but C received every write since B left, and so could have known. A fix needs the set of blocks that changed since the last member left.
In one random run, two images held the newest bytes of all 119 lost blocks. That run and one other were traced; the other two were not.
