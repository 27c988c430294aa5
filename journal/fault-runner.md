# The fault runner

The simulator runs the protocol and the storage engine, but models the gateway, the controller, etcd and the kernel. The promises also
need a check of the real processes, from outside. A model that had not written the product built it.

## Power loss

SIGKILL leaves the page cache intact, so it cannot show a missing sync.

| option | verdict |
| --- | --- |
| `LD_PRELOAD` | Misses io_uring and rustix's direct system calls |
| A device-mapper target | Needs root and a device for each of 90 nodes, and cannot tell which file a write belongs to |
| FUSE, in memory | Chosen. It sees file names and data, so the power can fail during the Nth write to an image, or during a log batch that holds a prepared generation |
| Virtual machines that lose power | Used as well. They test a real kernel and file system, but tear no sector and cannot aim at an operation |

An `O_DSYNC` write syncs only its own pages, which is the weakest legal behaviour. The interrupted operation is applied unsynced and never completes.

Wrong guess: that a node with a hung disk still answers `/metrics`. On FUSE, io_uring runs the operation in the submitting thread, which is the node's event loop.
Four runs in a row failed on a scrape after a power cut. The counter is now read before the cut, and half of the nodes use the thread-pool backend, so
that a hung disk behind a live connection occurs too.

## Partitions

Network namespaces worked for an ordinary user on the development machine, but some distributions forbid that, and the run belongs in the test suite.
Proxies need no privilege. A node advertises one address to all peers, so the proxy finds a connection's source through `/proc/net/tcp` and the
processes' descriptors, and only during a partition. Dropped packets are left to the run on separate machines.

## The checker

The load generator's verifier works online, and keeps a failed write as a candidate forever. That accepts a failed write which overwrites its own
resent copy's successors, the classic bug of a reconnecting client. So the runner has its own checker, offline. Each transmission has unique data, which makes
linearizability a comparison of intervals in O(n log n), and a failed write is bounded by the first acknowledged write after it.

The first version required every write that was read to stay. The design lets a read-only volume return an unacknowledged write that the next owner drops.
No run had met that case, but it would have been a false alarm, so reads on a connection without any acknowledged write no longer bind.

## Random faults were not enough

Five of the first planted bugs survived a run of 12 to 30 faults.

| bug | why it survived | change |
| --- | --- | --- |
| no read confirmation | All six queue slots of the cut-off client were soon waiting for writes, so it sent no read | 20 slots that only read, and the `split-brain` scenario |
| no witness | Copying a node got it ejected, so the copy was never inside the head generation | `old-rack-alone` pauses the gateways during the copy |
| acknowledgement by one member | The surviving rack always had the write a moment later | It is paused for up to 80 ms before everything is killed |
| corrupt block is served | Few damaged files were images, and the scrub followed at once | Images are chosen three times as often, and clients read first |
| bit cleared early | Probably because it needs a write in flight while the base advances, to a region that is not written again | None. The simulator catches it |

With syncs removed, the volumes became unavailable instead of returning old data: the product refused to guess, and the convergence check failed.

## Findings

| finding | result |
| --- | --- |
| After `node remove`, a node that started on an empty disk stayed removed, although the manual said that it joins. Two removals left volumes with two replicas for good | Fixed: a new disk id clears the mark |
| A read error failed the whole disk, although the manual said that it only marks blocks as corrupt | It was a checkpoint's read of a checksum table. The behaviour is safe, and the manual was corrected. The runner restarts a node after any I/O error |
| A volume showed as `healthy` with two replicas in one rack, after an urgent replacement | Safe, and repaired once a third rack has a node. The runner's convergence check now requires three racks |
| Seed 1002 of the final check raised the audit counter by 2,560, ten whole regions, without file damage | The source of a resync had read errors, and unreadable checksums counted as differences. Fixed. The simulator had excused it, because it treats read errors as file damage. About 3,000 earlier faults had not put a read error inside an audit |
| No request had ever failed with EIO, because few faults outlast 30 s | One gateway's `io_timeout` is now 1 s |

## The check of `20bdd38`

The review is model-labelled. The threading, log recovery, bulk-write scheduling and etcd batching had changed, so the check aimed at those. What it found is as old as the coordinator.

Two of 1,000,000 new simulator seeds failed, and neither lost data. Seed 7107552 is a delay: a resync's source is `(volume + failure_count) % source_count`, and when
the count grew from one to two between attempts, the same hung source was chosen again.

Seed 7190501 failed one write with EIO after a single corrupt block. A resync does not wait for a block whose repair is ready, although that repair is only in the owner's memory.
The target joined with a placeholder, the replica with the valid copy left the generation, and the owner crashed. That replica keeps its copy when it returns, because the checksums
are equal. That raised the question of what happens if the flipped bit is in the checksum instead. Scripts answered it:

| scenario | corrupt data | corrupt checksum |
| --- | --- | --- |
| the seed's steps, then the intact replica returns | the block is read correctly | **its valid copy is overwritten** |
| `returning_replica_keeps_the_last_valid_copy_of_a_block` | passes | **its valid copy is overwritten** |

The existing test flipped only data. The seeds flip checksums too, but the oracle excuses a lost block once two nodes are faulty, even if a third was intact.

The fault runner's own load rarely moves links to the worker threads: with no wait between requests, a gateway's I/O thread used 0.3 to 0.45 cores. Large writes from `bench` do.
Wrong guess in that run: that whole image files can be compared. They differ after the volume's last byte, and are equal up to it.

## The checks from `4c1065f` to `9ac600c`

The reviews are model-labelled. The code changed five times during the check, and the runs were repeated each time, more briefly for the last two. No run on real processes failed; scripts and simulator seeds found everything.

| commit | finding | result |
| --- | --- | --- |
| `20bdd38` | The runner's seed 3002 read a failed write on a read-only volume, and the next owner dropped it. The simulator's oracle allowed that | Fixed in `4c1065f`. The oracle now forbids it, and catches the old code at seed 30 |
| `29744d4` | A zeroed checksum passed for a hole, so a target joined with valid zeros | Fixed in `4c1065f` |
| `4c1065f` | A checksum that reverted to its previous value equalled the target's, so the target joined with an old block | Fixed in `f02d7c7` by asking a second replica |
| `4c1065f` | The last valid copy of a zero block is replaced by a placeholder after one flipped bit, since nothing is near the zero checksum | A limit |
| `e553ccf` | Seed 12077642, `StaleRead`: a paused owner completed a confirmed read of an inherited write after its successor had returned the older value | A false alarm. `a93c739` excuses only reads that were already outstanding |
| `f02d7c7` | With a reverted checksum on one member and any corruption of that block on the other, the target kept its old block in 7 of 10 scripted combinations | A limit |
| `a93c739` | Seed 13340598, `LostDurableState`: a resent write and a second power loss completed a torn batch that recovery had rejected | Fixed in `dfdf4b1` |
| `dfdf4b1` | Seed 14668521, `LostDurableState`: an interrupted recreation of the log left holes, so a full file system failed the disk | Fixed in `c81ba69` |

Three of these came from 7,000,000 seeds, one from each of three millions, so one million without a failure is weak evidence that none is left.
Wrong guess: that seed 12077642 was caused by the stricter oracle. It failed without that change too.

| commit | simulator seeds | runner: 30-minute runs, faults | separate machines: minutes, acknowledged writes |
| --- | --- | --- | --- |
| `4c1065f`, with `e553ccf`'s oracle for half of the seeds | 2,000,000 | 4, 2,097 | 21, 1,208,813 |
| `a93c739` | 1,000,000 | 4, 2,240 | 21, 1,321,858 |
| `dfdf4b1` | 1,000,000 | 4, 2,088 | 21, 1,207,023 |
| `c81ba69` | 1,000,000 | see `docs/internals/fault-model.md` | stopped after 12 minutes for the next commit, unchecked |
| `f25388b` | 1,000,000 | see `docs/internals/fault-model.md` | see `docs/internals/fault-model.md` |
| `9ac600c` | 1,000,000 | see `docs/internals/fault-model.md` | see `docs/internals/fault-model.md` |

On separate machines the audit counter restarts with its node, and was read only at the end, so it says little there.

## The planted bugs that it catches

Each was built into a scratch copy: those with a name into a version before 0.1.0, and the others into 298d52d1. The named ones, except `no-fsync` and `bitmap-not-checkpointed`, are patches of `crates/sim/planted-bugs/bugs.toml`.

| bug | fault | the run fails with |
| --- | --- | --- |
| `log-not-synced` | `bitmap-power-loss` | a volume that accepts no write again |
| `no-fsync`: `fdatasync` does nothing | `bitmap-power-loss` | the same |
| `acknowledge-before-durable` | `bitmap-power-loss` | the same |
| `acknowledge-on-one-member` | `two-racks-wiped` | `LostWrite` |
| `no-read-confirmation` | `split-brain` | `StaleRead` |
| `no-fencing` | `split-brain` | a volume that accepts no write again |
| `no-witness` | `old-rack-alone` | `MissingRefusal` |
| `corrupt-block-is-served` | `damaged-file` | `UnwrittenData` |
| `copy-replaces-streamed-block` | `empty-disk` | an image that differs |
| `bitmap-not-checkpointed`: checkpoints omit the newest bits | `bitmap-power-loss` | an audit counter above zero |
| `bit-cleared-early` | 30 faults of all kinds | nothing. Only the simulator catches it |
| A reload drops one connection | `rolling-restart` | `InterruptedService` |
| An install ends without a sync of the image | `interrupted-resync` | a report of an old image |
| Recovery accepts every unfinished install | `interrupted-resync` | an export that fails its checksums |
| A punch starts one block early | `bulk-load` | an unreadable volume |
