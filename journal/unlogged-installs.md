# Installs are written once

## Problem

A resync logged each install and wrote it again at a checkpoint: a fifth of the device's bytes during a rack's return. Only large installs into holes [bypassed the log](log-bypass.md),
and every later entry of every volume waited behind their image write.

## Options

| option | result |
| --- | --- |
| Keep the data in the overlay, log only the record, and let a checkpoint write it | Rejected by reading. It is the least code, but a resync's end waits for up to two checkpoints, the pacer sees an install's cost seconds late, and ten copied blocks force a checkpoint of 96 MiB |
| The same, and log the remainder at the resync's end | Rejected by calculation. A returning node of the main benchmark receives 230 MiB, and up to 1.5 overlays of that would be logged |
| Write first and log later, as for holes | Rejected by reading. After a crash a block has new bytes under its old checksum. If the source later has that old content again, equal digests hide the corruption |
| Mark the checksums as lost first | Rejected by reading. A crash before the write would invalidate a block that may be current |
| **Log the checksums as an intent, write in place, sync, confirm** | Kept. Recovery decides by content, and no entry waits |

The engine logs the data of unfinished installs ahead of any record that ends a resync. So safety needs no hook in the protocol, and `FINISH_TIMEOUT` keeps its 2 s.
`poll_install_durability` only avoids that second write.

A torn overwrite leaves an unreadable block where a logged install left a stale one. It matters only if the operator then promotes that unfinished copy. The simulator's oracle had to accept it, and an undone install, for a replica that is still resyncing.

## What the tests found

| finding | fix |
| --- | --- |
| An old copy of the image can hold an earlier install of the same block, which is in no table | Recovery compares with every replayed checksum |
| That comparison took a later, unfinished install for an old copy | Such blocks are skipped |
| An old copy can hold [unpunched](background-punches.md) bytes, which match no checksum | Installs into those blocks are logged |
| Seed 603223 of `space`: a backup of a running disk holds a torn install | The oracle treats that like a crash |
| Seeds 600802 of `disk-faults` and 603453 of `space`: a lost write of an install looks like an old image | The oracle's rule for holes covers overwrites. The replica is marked as damaged |
| Seeds 150078107 and 150078664 of `general` with snapshots: the same for a reverted block of the snapshot area, whose bytes the oracle does not track | A fault in such an installed block explains the mark |

## A blank rebuild

`storage_bench --install --pattern sequential --write-blocks 64`, one replica, runs of 1 s on a busy machine. fio made first writes at 1,026 MiB/s on that disk a few minutes earlier.

| variant | disk, MiB/s | tmpfs, MiB/s | kept |
| --- | --- | --- | --- |
| A window of 32 MiB, and writes of at most 1 MiB | 724, 740 | 768, 705 | |
| Writes of up to half of the window, 4 MiB | 816, 828 | 869, 776 | Yes |
| That, with one write at a time | | 869, 775 | No: one file's inode lock is the limit on tmpfs either way |
| No release of ext4's reservations, which takes the inode lock after each write | 876, 852 | | No: strided writes once gave ENOSPC without it |
| `fallocate` before long writes too | 768, 732 | | No |

Each byte is written 1.09 times, which includes the 4 MiB and more that are logged until a checkpoint has created the image. The former direct writes were not timed beside these.
