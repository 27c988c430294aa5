# Conflicts are marks on the replicas

**Problem.** A conflict is a block whose valid copies disagree, so no checksum can reject the old one. The record in etcd listed them, and three fixes had grown around that list:
a bitmap of 100 kB ([resyncs](bugs/resync-of-conflicts.md)), an acknowledgement that waited for etcd ([overwrites](bugs/overwritten-conflict.md)), and 2,048 fingerprints ([restores](bugs/restored-conflict.md)).
Two expected-failure tests remained. Above about 45,000 scattered conflicts the list covered intact blocks, and above 2,048 a restore of etcd could make an overwritten block unreadable.
The cause of all five is that a fact about a block was stored apart from the writes that change it.

| option | result |
| --- | --- |
| A denser encoding in etcd | An arbitrary set of a 4 TiB volume's blocks needs 128 MiB, and etcd accepts 1.5 MiB. It only moves the limits |
| A sequenced write that sets `Checksum::LOST` | Rejected by reading. `LOST` means "unknown", and two paths turn it valid: a read pairs its bytes with another member's checksum, and a snapshot's repair accepts a proven copy. A digest that covers it is never equal, so every resync would compare the region again |
| A sequenced write that sets a new value, `Checksum::CONFLICT` | Chosen. To the table, the digests and the resync it is an ordinary checksum that no data matches. It costs no space in etcd, and one write for each run of up to 64 blocks |

**What the mark alone did not cover.** Each has a scenario and a planted bug in `conflicts.toml`.

- A read-only volume cannot sequence a mark until a resync has ended, and that resync would replace the target's copy. So the plan still names the unmarked conflicts, from the owner's memory.
- Snapshots are read and restored from replicas that are behind, and those lack the mark. The list had protected readers. The record now has one number, the position of the last mark.
  Refusing such a replica altogether was rejected, because it may be the only one from which a snapshot can be saved. It is refused only within the volume's lost extents.
- A mark is permanent, whereas three equal copies used to end a conflict. So the simulator fails any mark on a block that was given no old copy.

**Migration.** The exact list of format 4 is marked without a comparison, because only the old copy may remain. A second marking would destroy a later write. So a write to a listed block waits until the
record lacks the list, a new generation follows, and a rebuild drops a backup's list if it finds such a generation. Verifying the list first was rejected: verification waits for resyncs, and the guest's write would too.
The covering extents of formats 3 and 4 are not marked, since they include intact blocks. They keep their old rule until three members have verified them.

**What remains.** The promotion of a replica that is behind a mark serves that replica's copy. An owner that crashes between a scrub's finding and its mark leaves the conflict as it was before the scrub.
