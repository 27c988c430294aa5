# The size of etcd

## Problem

The limits permit 6,000 written volumes with 256 snapshots each. With the longest names a record has 35 KB, so the records take 210 MiB, and their acked positions add 21 MB of history a second.
The controller kept 60 to 90 s of that, and etcd's own compactor up to 20 minutes. A full etcd stops every failover until an operator clears its alarm.

## Options

| option | verdict |
| --- | --- |
| A larger quota and a shorter retention | Kept as slack. Alone it protects no existing installation, and no rate of commands is bounded by it |
| The controller compacts by size | It fails exactly when no controller runs |
| Every daemon polls etcd's size | An idle fleet would send requests for nothing |
| **A process checks the size after each MiB that it writes** | Chosen. It needs no format. The first check comes at a random byte count, so a thousand small writers check as often as one large writer |
| A longer interval of acked positions for large records | Rejected, since that interval bounds what a rollback can hide |
| A denser encoding of the list | Not built. By calculation it gains a factor of six for regular names, and under two for random ones |
| **The list under its own key** | Chosen, for format 7 |
| Refusing commands above a threshold | Rejected. Present values alone can exceed it, and only a command deletes those. Commands wait up to 5 s instead |

The split happens on the encoded bytes, inside the metadata crate, so neither the core nor the simulator knows of it. The conflict of a swap reads both keys in the failing transaction, and so still shows the record of that moment.

## Measurements

One client swapped 6,000 records with 256 snapshots every 10 s, for 50 s, without a controller. etcd 3.4.23 had one member, a quota of 2 GiB and its data in memory. The build was a development one, and each row is one run.

| | growth | largest file | 600 simultaneous swaps | a listing of all records |
| --- | --- | --- | --- | --- |
| Format 6: compaction by size alone | 26 MiB/s before the first compaction | 659 MiB | 0.21 to 0.23 s | 2.0 s |
| Format 7: also separate lists | 1.2 MiB/s | 273 MiB | 0.20 to 0.25 s | 2.6 s |

The separate list was expected to shorten the 600 swaps, and here it did not. It sends a twentieth of the bytes, which this etcd neither replicates nor writes to a disk. No run measured that on real disks.

## Wrong guess

The first version kept 5 s of history from an eighth of the quota, and listed 2,000 values in a page. Such a page had 70 MB. On a loaded machine, one listing took 36 s and another had not ended after 35 s, so a controller could not have started.
A page now has 128 values, and the retention is 15 s until a quarter of the quota is in use.
