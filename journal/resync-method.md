# What a resync copies

## Problem

After three hours away, 1% of a volume's blocks have changed and nearly all of its regions are dirty. md copies the dirty regions. DRBD keeps a bit per 4 KiB for each absent peer.

## Options

Commit `14afb52` makes the region size and the method selectable, and `ecf9a98` removes that. (`12a503c` is the same and does not compile.) One full 1 GiB volume on tmpfs, a killed node,
uniform 4 KiB writes, one run each. The figures are bytes received as a multiple of the changed bytes. Times were 0.4 to 2 s on a loaded machine and are not compared.

| Method | 0.1% changed | 1% | 10% | Bitmap of a 200 GB replica (calculated) |
| --- | --- | --- | --- | --- |
| Copy 4 MiB regions, as md | 612 | 100 | 10.0 | 6 KB |
| Copy 1 MiB regions | 230 | 93 | 10.0 | 24 KB |
| Copy 64 KiB regions | 16.0 | 14.8 | 8.0 | 381 KB |
| Copy 4 KiB regions, as DRBD | 1.03 | 1.01 | 1.00 | 6.1 MB |
| Compare checksums in 4 MiB regions | 3.53 | 1.40 | 1.04 | 6 KB |
| **Compare checksums in 1 MiB regions** | 1.87 | 1.36 | 1.04 | 24 KB |
| Compare checksums in 64 KiB regions | 1.09 | 1.06 | 1.04 | 381 KB |

The 4 KiB variant has one bitmap per replica, not one per absent peer. With one absent replica that moves the same bytes.

## Choice

Comparison in 1 MiB regions. The fine bitmap moves the least, but each checkpoint would store up to 12 MB per replica for its two sets, an interrupted attempt would start again,
and nothing would check the bitmap itself. Comparison also handles old disks and resolved divergence, where no bitmap is valid. 64 KiB regions save at most 0.4% of the volume,
and read the same table pages, since 1 MiB of blocks fills one page.
