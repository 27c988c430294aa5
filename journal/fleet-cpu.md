# Attempts on the CPU time of 900 nodes

## Problem

With 900 nodes on 32 cores, the write p99 [was](where-the-time-goes.md) 7 to 15 ms in a resync, 9 to 34 at 12,500 writes/s, and 21 to 27 in the 2 s after a rack's failure. The target is 10.

## Profile

120 nodes, 30 gateways and 800 volumes ran on 12 cores and tmpfs, at 700 writes/s. The killed rack held 600 replicas, so its failure and return have the size of the large run's. Builds had frame pointers and no LTO.
Compilers used the machine's other cores, so the shares are reliable and the latencies are not.

| cores | healthy | the failure's first 200 ms | the return |
| --- | --- | --- | --- |
| the gateways' shards | 1.1 | 4.5 | 2.8 |
| the nodes' shards | 1.4 | 2.4 | 2.4 |
| the nodes' other threads, with their start and handshakes | 0.4 | 0.2 | 1.7 |
| the gateways' other threads | 0.1 | 0.6 | 0.8 |
| etcd | 0.8 | 1.0 | 2.5 |

| share of a healthy shard, % | gateway | node |
| --- | --- | --- |
| sleeping and waking | 19 | 15 |
| sending | 20 | 14 |
| receiving, decrypting and decoding | 9 | 14 |
| the coordinator, or the node and its engine | 21 | 35 |
| the volumes' timers, mostly control passes | 18 | |

No function of ours has 3%. A sparse write costs a gateway 1.5 ms here, and 0.02 ms in a dense stream, so the cost is probably cold caches and branch predictors. This machine has no hardware counters to show that.

## What was tried

| change | result by itself | kept |
| --- | --- | --- |
| The code in shared huge pages, through a preloaded library | The nodes' and gateways' cores were 2.74 and 2.93, against 2.90 and 2.73 | no |
| The heap in huge pages too | 2.76 and 2.82 | no |
| Idle volumes' timers on a grid of 20 ms instead of 100, so that a request waits behind fewer control passes | With 200 volumes on each gateway, the p99 was 2.6, 1.8 and 2.2 ms, against 2.8, 2.0 and 2.1 | no |
| A volume without requests learns of a link's failure at its next input, or within about 200 ms (8c73d7c9) | With 600 removals in three gateways, the failure's p99 was 36, 27, 22 and 23 ms, against 39, 28, 31 and 44. The gateways used 15% more CPU time in those 2 s. With 30 gateways, the noise hid any gain | no: it misses 10 ms, changes the timing of every link failure, and has not run under faults |
| An idle node measures its files relative to the directory's descriptor, not through `/proc/self/fd` | One call takes 2.4 to 3.8 us instead of 6.6 to 7.0, from Python. The measurements took 0.04 cores for 90 idle nodes | yes |

**A wrong guess:** earlier profiles suggested TLB misses in the code. The kernel mapped 36 MiB of it in huge pages, and nothing changed. The host may back them with small pages.

## What stands in the way

- **At the failure,** each volume's first write pays a `Prepare` and a commit in etcd. That is about a tenth of the affected volumes' writes in those 2 s, so the p99 is the tail of those commits.
  The killed processes also reset their connections over about 100 ms on 12 cores, and a write to one of them waits meanwhile.
- **At the return,** each of the 600 resyncs costs about 38 ms of CPU time: 14 in its gateway, 10 in etcd, 8 in the nodes' start and handshakes, and 6 in their shards.
  An addition takes a read, a report and a commit in etcd, which the [spread reconnections](rack-failure-and-return.md) keep from sharing transactions.
