# Reads of old snapshots

The oldest of 256 snapshots gave 159 reads/s. Each read took three requests, and the last two each read one map page of every later snapshot.

| option | why not |
| --- | --- |
| A stored index over all maps | A new layout, with its own damage rules. Existing snapshots would stay slow |
| The node resolves the maps, and caches them | Exact invalidation, but a second implementation of the rules for lost pages, on the node's one thread |
| The reader caches pool addresses while the directory is unchanged | Wrong. If a snapshot's page is lost, a merge frees its blocks under the same directory. `cached-address-is-trusted` plants that |
| The reader caches each block's digest | 20 KiB for each page, and a table read for each miss |
| **The reader caches which layer has each block, and each reply has the checksums of the directory and of that page** | Built |

That a snapshot equals a later one in a block never changes, so the layers between them need no check. The node answers the checksums from its table cache.
Format 5 sends the two blocks instead. A cold page first needs the checksums of 64 pages in all layers, so that only its non-empty pages are read.

Reads used to stay on one replica, while a volume's rotate over three. They rotate too now. [The manual](../docs/performance.md#snapshots) has the figures.

## Wrong guesses

- I expected the nodes to limit a cold cache. The largest item, 15% of the samples of a node and the gateway, was a binary search for each of 16,384 checksums.
  Before that fix, the first 3 s on 200 GiB once gave 159 reads/s at a load average near 100, and another run gave 914, 7,398 and 14,670 in its first three seconds.
- The seeds miss two of the six planted bugs of the reader. Those need a read at one exact step of a merge, and have scenarios.

## Space

A counter in the owner would need a recount after each crash, concurrent with copies and merges. The controller instead counts the maps on request, and caches all but the newest.
With 6,000 mocked volumes whose nodes were silent, a listing took 48 s, since each page waited 2 s. The pages now share that timeout; this was not measured again.

## First overwrites

The target was 70% of the usual rate, and **it is missed**. The owner now keeps the newest map's pages, and the saved blocks of one pass share a write. That removes one of two reads,
and at a high depth nearly one of three writes. Alternating runs on tmpfs, at a load average of 33 to 47, show no gain in the absolute rate:

| first overwrites per second, and share of the usual rate | before | after |
| --- | --- | --- |
| random 4 KiB, depth 1 | 2,156 to 6,113; 48 to 82% | 1,335 to 2,002; 37 to 66% |
| random 4 KiB, depth 32 | 14,015 to 21,758; 25 to 36% | 11,040 to 17,076; 42 to 44% |
| sequential 4 KiB, depth 32 | 16,134 to 20,766; 32 to 53% | 18,164 to 25,052; 48 to 63% |
| sequential 256 KiB, depth 8 | 753 to 1,238; 34 to 46% | 970 to 1,067; 30 to 44% |

The builds differ in other changes too, and the later one had lower usual rates for small writes. I had expected the copier's bookkeeping to matter. The profile is TLS, copies and TCP:
a small first overwrite moves 10 blocks where a usual write moves 3, and a large one 7 for 3. So an owner that copies is limited to 30% and 43% once bytes are the limit.
Reaching 70% needs the copy on the nodes, which [snapshots.md](snapshots.md) rejected for its second set of recovery rules.
