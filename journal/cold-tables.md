# Tables far larger than memory

## Problem

A node of 4 TB has 16 GB of checksums. Every earlier benchmark had them in memory.

## Method

Only 79 GB of disk were free, so the memory was scaled down instead: one engine with 32 GiB of written data, 128 MiB of tables, and 3 MiB for its backlog and cache.
The page cache was evicted 50 times per second. The machine was busy, so **only the counts compare**. Each column is one run of 10 s, with uniform requests of 4 KiB at depth 128.

```sh
storage_bench --node-count 1 --volume-mib 4096 --prefill --read --cold --table-backlog-kib 2048 --table-cache-kib 1024
```

| | all in memory | cold | cold, with the change |
| --- | --- | --- | --- |
| device reads for each read | 1.00 | 2.14 | 2.04 |
| reads/s | 69,700 | 29,100 | 41,600 |
| pages written and read for each write | 2.08, 0 | 2.20, 0.91 | 2.26, 0.75 |
| write and read requests for each write | 1.05, 0 | 1.05, 0.40 | 1.11, 0.22 |
| writes/s | 11,000 | 12,000 | 21,000 |

## Result

Reads are the larger gap. Each needs its table page, which it fetches beside its block. Only checksums inside the image would avoid that request, and the image would not be raw.

The avoidable part was the digest page, which must be read before the table page: table pages that were used once evicted it. They now enter the cache as its least recently used pages.
The change does not touch writes, so their last column shows the noise.

On a full node a checkpoint's blocks share no table page, so I calculate one table read for each write, and up to one more read and one write at the merge. That was not measured.
