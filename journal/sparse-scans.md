# Scanning sparse volumes

## Problem

Timing each volume command at 1 GiB, 200 GB and 8 TiB showed four that took time in proportion to the
size, even of an empty volume: scrub, block status, and the two exports. With 6,000 volumes (created in 6 s), and with a
lineage of 4,096 generations, each of the `volume` queries and changes that were timed took under 0.4 s.

All times here are single runs on tmpfs, on a 32-core machine with a load average of 50 to 150. The
first table's "before" is a release build and everything else is the dev profile. Only factors count.

## Holes

1. **Skip blocks whose checksum is zero.** Rejected: a scrub must find garbage in a block that should
   be zero, since the image is promised to be a correct raw image. It would still read the whole table.
2. **Larger inspections.** Not built: a constant factor, and longer stalls for foreground reads.
3. **Ask the file system.** Chosen. After an all-zero extent the node runs `SEEK_DATA` on the image and
   the table, and looks in its overlays. The owner skips the shortest of the members' holes. Garbage in
   one replica's hole is allocated, so it ends the hole. A dense volume pays nothing.

| empty volume | 200 GB before | after | 8 TiB before | after |
| --- | --- | --- | --- | --- |
| `volume scrub --wait` | 43 s | 0.27 s | over 200 s | 0.28 s |
| `volume export` | 2.7 s | 0.23 s | 158 s | 3.4 s |
| `replica export` | 1.7 s | 0.03 s | 58 s | 0.04 s |
| `nbdinfo --map` | 2.4 s | 0.11 s | 138 s | 1.6 s |

What remains at 8 TiB is one round trip per 2 or 4 GiB, because NBD lengths have 32 bits.

## Fragments

Then a 200 GB image with 20,000 scattered 4 KiB blocks:

| command | before | cause | change | after |
| --- | --- | --- | --- | --- |
| `volume import` | 9.3 s | read 1 MiB at each fragment, 8 at a time | stop at `SEEK_HOLE`; 32 at a time | 1.8 s |
| `volume export` | 9.8 s | one allocation query at a time | four, overlapped with 32 reads | 4.0 s |
| `qemu-img compare` | over 60 s | QEMU takes one extent per query, and each query read 256 KiB of three tables | read one table page if the query starts inside the last answer, otherwise twice the last amount | 31 s |

A fixed small query would have cost a dense 200 GB volume 190,000 queries in place of 3,000. QEMU's
remaining time is several sequential round trips per fragment; a cache of answers in the gateway would
remove most of them, and was not built. Also left: `qemu-img convert` zeroes holes with sequential 32 MiB
requests (6 s for 200 GB), and `nbdinfo --list` makes one etcd read per volume (16 s for 6,000).

## 1 GiB in 16,384 extents

`scripts/fleet-commands` timed every command with 200 replicas per node, 200 GB volumes and 10,000 generations; `docs/cli.md` has the table.
No query took over 0.1 s. The slow commands were again the scans, on 1 GiB spread evenly over 200 GB, where every 64 MiB of the table has an entry.

| command | finding | change |
| --- | --- | --- |
| `replica export` | the scan of 781 MB of checksums alternated with the reads; node, controller and CLI each used 4 to 5 s of CPU | the scan runs ahead: 7.6–8.4 s to 5.7–6.3 s on tmpfs, 9.1–9.9 s to 7.4–7.9 s on the disk, three alternating runs |
| `volume export` | 6.4 s to tmpfs, with 5.3 s of CPU in the gateway | none |
| `volume scrub` | 22 s, with 11 s of CPU in the owner and 22 s in a node. It inspects 64 blocks at a time, seven at once | none |

A reply that lists only the non-zero checksums would remove most of the exports' scan, but changes the wire format. The first `replica export` after a
`volume export` took 1.0 s in place of 0.12 s on the small cluster, in both runs. The cause was not found; the pacing of background reads is the guess.
