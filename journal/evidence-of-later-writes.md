# Proofs after a rollback

## Problem

An independent check of 0.1.0 killed everything right after a flush and restored old disks. In two cases the one surviving copy was overwritten.

- A and B lost their last writes, and C started 3 s later. The takeover had proved A by B without waiting for C, whose connection was refused. C did not know that its writes
  were acknowledged, because `acked_sequence` came only with the next write or after a second. So it was behind, not diverged.
- A was rolled back, B was empty and C had a corrupt watermark. A damaged member counted as lost, whatever its position, so A was the sole survivor.

## Options

| option | result |
| --- | --- |
| No proof while a damaged member has a higher position | Rejected by reasoning. After a power loss under load a member is often the highest by a write in flight, so one damaged disk would stop volumes with two intact replicas |
| Ignore its position, and use only its `acked_sequence` | Loses the last write when the crash follows the acknowledgement within milliseconds |
| Its `acked_sequence` raises the floor, and its retained writes are replayed | Chosen. They come from the log and carry checksums, so damage to other files does not affect them. If it cannot supply them, there is no proof |
| Quarantine every replica with writes past the fork | Rejected: an ordinary power loss would quarantine replicas |
| Save those writes in a file | Chosen, and only if no member of the next generation ran through the old one. That is a function of the two generations, so the kind of proof need not be stored |

The strict rule had a trap. A resync clears the target's retained writes and keeps its position. If everything crashed before the other members had stored
those writes, two intact members could never be proven. Such a resync now waits for them.
Seed 30002246 of `--snapshots` reached that state again: after a restart of etcd, an owner resynced a late member but loaded its writes only on a confirmed record. An owner that has adopted a position now always loads them.

The floor that a replica shows is also written to etcd. Otherwise wiping the damaged disk would make the old copy provable again.

The wait for an absent member is 6 s, which fits in a client's 10 s for opening a volume. It applies only if every member that answered has restarted and there is no seal.
`acked_sequence` is sent 4 to 8 ms after the last acknowledgement, and a node commits it within 10 ms more. Sending it at once would add a message and a commit to every write of a quiet volume.

## The rare failure of the old-copy test

`old_copy_from_inside_the_head_generation_is_not_trusted` passed 48 of 48 runs on a loaded machine, so I widened each suspected race.

- My first guess was an ejection between the copy and the crash. With one node stopped for 400 ms there, 2 of 2 runs passed.
- With a `cp` that pauses between files, 3 of 3 runs failed. The test writes 4 MiB, which is exactly what starts a new replica's first checkpoint, and then copies the running node.
  A copy that lists the directory before that checkpoint creates the image lacks it, so the restored replica is damaged instead of old. A damaged member proves no other, and the volume waited for the third node.

The refusal is right: a damaged replica may have lost part of its log. The test now pauses the node for the copy, and a second test covers the torn copy.
I have no log of an original failure, so this is a sufficient cause, and perhaps not the only one.
