# Trims are punched in the background

## Problem

A checkpoint punched a trimmed range in calls of up to 1 GiB, each counted as 32 KiB. For 400 MiB of random blocks on XFS, the trimming guest's longest read took 2,056 ms, because the call locks the image.
Its neighbor's longest write took 2,061 ms, because writers wait for the checkpoint's progress.

## Options

| option | result |
| --- | --- |
| Smaller calls of a fixed size | Rejected by calculation. At 1 MiB, the trim of a blank 200 GB volume takes 200,000 steps |
| Calls that double while they are fast | Rejected by reading. After a hole or a contiguous range, the next call is a gigabyte again |
| Short calls inside the checkpoint | Kept where the holes cannot wait. Alone it is not enough: at 20 us for each extent, a fragmented volume of 200 GB throttles the node's writers for 1,000 s |
| Store coarse ranges, and let the table say which blocks are zero | Rejected by reading. A conflict mark or `SetChecksums` keeps a block's bytes, and would expose the trimmed ones |
| **Store the exact set of unpunched blocks, as a layer between the overlays and the image** | Kept: **15 ms and 49 ms** in the same test, one run each |

A call covers any hole and at most 2 MiB of data. `SEEK_DATA` finds the hole, since `FIEMAP` is missing on tmpfs.

A removed file is truncated, not punched, so that a program which still reads it gets a short file instead of zeros. That change was not timed.

## Left

- Zero ranges that stay allocated are punched by the checkpoint, because their space is reserved only until it ends. A very large fragmented one slows the node's writers evenly.
- If the log is lost, the set is dropped, and its blocks fail their checksums until they are repaired.
