# What a returning replica has missed

## Problem

An independent check lost 255 blocks with one lost write. A is down, B and C store a MiB, and C loses one block with its checksum, and so the whole table page.
B is killed, A is resynced from C, and the guest writes one block of that MiB. B returns with a faultless disk, and its resync marks the other 255 as lost.

The bitmap had one base, which A's absence had frozen. So the writes between the two departures counted as missed by B, and the one new write defeated the region digest.
The simulator's oracle excused every block whose checksum no member had.

## Options

None of the rejected ones was built.

| option | result |
| --- | --- |
| The owner moves the bitmap's split while the base is frozen | It serves one later departure, and only if the owner survives it. A resynced source has only regions |
| The last write's sequence for each block | Exact for any position, but 8 bytes for each changed block, where a set takes 2 bytes or one bit |
| One set for each departure, started by the replica when it activates the generation | Chosen |

The replica needs no message for it, so it also works when a takeover removes the member. A write still marks one set: the departures cover the changes up to the split, and share the newer set.

The position of a member that leaves is unknown, but under `all` it is not below `acked_sequence`. The retained writes cover exactly that range, so a departure stores their extents.
The target needs the same precision about itself. Its first `BeginResync` adds a departure of its own, which replaced the special case of a target at the common position, and also holds in a second attempt.

`FinishResync` used to adopt only regions. It now carries the departures with their blocks, within the size that the log already allowed for the regions of the largest volume.

The target's `ReadBitmap` can overtake the source's `Activate` (general seed 20882713). A source whose prepared entry removes the target therefore answers from a copy of its bitmap with that entry's departures.

The first version named a departure by its replica instance. Instances are unique only on one node, so it uses the node's name.

## Not solved

These fall back to an earlier set, which is safe and counts some writes as missed that were not.

- Under `majority`, a member can be below `acked_sequence` when it leaves. The extents of acknowledged writes would have to be in every checkpoint.
- An ejected replica that follows the writes has a later position than its departure.
- A source that was in a resync at the departure knows only the start of its own stream.
- The base does not wait for an unassigned replica, and its advance clears the departures. If that node is assigned again before its copy is deleted, only digests prove its blocks.
  Disk-faults seed 20184356 showed that, and the oracle now excuses it if the base has passed the replica. Keeping such a set would cost up to 8 MiB in every checkpoint, with no end.
- A set that exceeds 8 MiB, or 1.9 MiB when it is adopted, keeps only its regions.
