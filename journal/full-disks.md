# Full disks

## The problem

Release 0.1.0 acknowledged a write from the log, and found out at the checkpoint whether it had space. By then the write was sequenced, so nothing behind it could
proceed: not an overwrite, and not the trim that would have freed the space. The controller saw only sizes and capacities, so it answered a full node by copying the
volume to the next one.

The constraints: a sequenced write is never withdrawn, the healthy path must gain no round trip or system call, and other nodes or programs may share the file system.

## Options for admission

None of the rejected options was built. Their figures are calculations.

| option | why not |
| --- | --- |
| `fallocate` before each acknowledgement | A system call, and a lock against reads, on every first write. |
| Log the write, and let a member answer "no space" | The members can disagree, and the write cannot be withdrawn. |
| Count against `statvfs` only | Two nodes on one file system promise the same bytes, and a foreign program can take them before the checkpoint. |
| Credits for each session | A full window of 4 KiB writes may cost 4 MiB with its table pages. For 18,000 replicas on one test machine that is 70 GiB. Smaller credits add a round trip to a burst. |
| **A reserve file for the node, and a flag that makes owners ask first** | Chosen. An idle node holds an eighth of its log size. |

The price of the shared reserve: if a foreign program takes the whole margin between two measurements, the writes in flight can exceed it. They are then not acknowledged,
and their volumes take no writes until space is free or replacements have joined. Credits would not have that case.

To tell an overwrite from an allocation, the node reads the checksum table. `SEEK_HOLE` may report preallocated extents as holes, and tmpfs has no `FIEMAP`. The table does not show
`NO_HOLE` zeros either, so each replica keeps a bounded set of those ranges.

## One full member: eject or refuse?

Always refusing lets one full node pause every guest that has a replica there. Always ejecting turns three equally full nodes into a degraded volume that still gets ENOSPC a moment later.
So the owner ejects only if `min_write_replicas` other members report no shortage.

## What went wrong

- The first reserve was smaller than one write under the storage tests' configuration, so writers waited for ever. It now has a minimum.
- No write is sequenced during a reservation, so a hung member did not lag. A fixed timeout of 10 s, chosen to outlast two checkpoints, stalled writes in the simulator. Nodes now report progress while their disk completes operations.
- Table merges allocate pages long after their writes were charged. The backlog's limit now shrinks with the free space.
- The rule for deleting partial copies matched the verdict `blank`, and its unit test passed. On real processes a partial copy is `behind`, and was never deleted.
- A test expected `qemu-io -c 'write -z 0 140M'` to fail as a whole. QEMU splits it into requests of 32 MiB, and those that fit succeed.
- With twelve concurrent writers, a volume got ENOSPC although its nodes ended at 84% to 92%. A batch reserved up to 32 MiB that it might never use, and writes that arrived during the one settling
  checkpoint were estimates again. Batches now have 2 MiB, and a doubtful refusal waits for up to four measurements.
- When all members had refused one sequenced write, none was accepted as a resync source, so their replacements never started. The members with the most writes are now sources. I also paused the stream
  at their position; a planted bug showed that the resync does not need that, and it was removed.
- Space reports lag by seconds. A replica missing from its node's report passed for a partial copy and was unassigned. On XFS, moves went back and forth for 40 s and their targets touched 100%:
  a finished copy was no longer counted but not yet reported, and the source's old replica not yet deleted. Both are now counted, and the reserve file shrinks sooner.

## Result

Nine nodes on loop devices, about 64% used by twelve half-written 100 MiB volumes; `nbdcopy` then fills a 250 MiB volume. Debug build, one run on each file system, `df` once a second for 90 s.

| | ext4 | XFS |
| --- | --- | --- |
| the 250 MiB volume | ENOSPC | ENOSPC |
| its three nodes, peak | 95% | 96% |
| the other six nodes, peak | 85% | 76% |
| all nodes after 90 s | 69% to 78% | 72% to 75% |
| other volumes that then took an overwrite and a new block | 12 of 12 | 12 of 12 |

## Preallocations from the window

An owner reserves a `NO_HOLE` zero write only on the replicas that it has at that time. A later resync target got the write from the window, refused it, and then reserved that one extent. With two such
writes each attempt used the grant for one and failed on the other.

| option | result |
| --- | --- |
| Store the zeros as a hole | The target then acknowledges the write without its space |
| Stop accepting all requests until the space is reserved | Delays every volume on the node, for a whole checkpoint if space is low |
| Defer only that session's requests | Kept. It also covers a rejoin and a new owner's inherited writes |

## Retained writes of overwrites

Seed 6102021 (`--profile space --snapshots`, at 5065dd7) failed with `MissingSpace`. Overwrites cost nothing, but each checkpoint slot stores up to 2 MiB of retained writes for each replica.

| option | result |
| --- | --- |
| Charge the growth, and refuse or delay a write that does not fit | Not built. A takeover replays a whole window before any acknowledgement, so it could wait forever on a full node |
| Store references to the image instead of the data | Not built. It changes the format, and a later retained write can overwrite an earlier one's blocks |
| Add two windows for each replica to the reserve | Three tests on real file systems failed, since slots that had already grown were counted twice, and so was the reserve's part for metadata |
| Reserve only the growth that is not yet covered | Released in a8a0650. It took 4.25 MiB for each replica, even an idle one, up to 5% of the file system for each node. 900 nodes with 6,000 volumes on one machine would allocate 76 GB, and 240 nodes filled a 16 GB tmpfs |
| Reserve the writes that are retained now, and a shared allowance for more | Chosen. The allowance is `min_reserve_bytes`, and at least three windows in both slots. It is refilled whenever the file can grow, and allocating writes cannot use it. Beyond it, slots grow into the margin, so the bound matters only once another program has taken that |
| Also delay reservations while the allowance is used up | Not built. The writes of a dead owner stay retained until the next takeover, so other volumes could wait without a bound |

A restart forgot what the slots occupied, and reserved it again until both had been rewritten. The first measurement now supplies their allocation. Their lengths would count holes
that a crash left, and later measurements would count unsynced writes.

## Released space and a crash

Seed 20160164 (`--profile space`, at cfe7cc3) failed with `MissingSpace`. The first guess, retained writes, was wrong: the log held 92 KiB. A replica's first checkpoint took 2 MiB
from the reserve file for a `NO_HOLE` zero write. A power loss undid the image's creation but not the release, and another program took that space while the node was down.

No system call moves space between two files atomically, so this is the known limit of a program that takes released bytes. The simulated disk now counts a retried operation as refused again
if a power loss shrinks its file before the checkpoint's last sync. A crash that frees nothing still excuses nothing.

A related case was the product's fault. If the image survived, the next checkpoint truncated it, and its space was free until that checkpoint had written it again.
Recovery now removes such files before it sizes the reserve file.

The cluster test of restarts on full disks failed once with EIO at a load average of 90. It set `io_timeout` to 2 s, and its last write of many MiB through FUSE was still progressing
then. It now uses the default, and requires ENOSPC where it accepted any error.
