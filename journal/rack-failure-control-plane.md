# The control plane when a rack fails

## Problem

With 900 nodes on one machine, removing a member took 239 ms at the median, and the longest write 443 ms.

The size of the burst matters, not that of the fleet. On one 8-core VM with tmpfs, 30 racks of 6 nodes removed 120 replicas in 31 ms.
`bench rack-outage --racks 6 --nodes-per-rack 30 --volumes 1200 --size 1GB --gateways 30 --rate 375` has the large run's burst: 30 killed nodes, 600 removals and 30 gateways.
It took 241, 248 and 459 ms, with all cores busy. The nodes had `log_bytes` and `memory_bytes` of 9 MiB, as 900 nodes get. That VM has a quarter of the large run's cores.

## What etcd can do

30 clients sent 20 conditional writes each to an idle etcd 3.4 of three members. Each range is the time until the last answer, in five rounds.

| value | comparisons | transactions for each client | ms |
| --- | --- | --- | --- |
| 1,800 bytes, like a record | 3 | 1 | 21–26 |
| 1,800 bytes | 3 | 3 | 23–36 |
| 1,800 bytes | 3 | 20 | 63–83 |
| 1,800 bytes | 1 | 1 | 13–29 |
| 600 bytes | 3 | 1 | 17–27 |

So the number of transactions decides. Smaller records and fewer comparisons were a wrong guess, and were not built. Nor were commits without batching.

## Changes

One binary had a temporary switch for each of the first four. The figures are counts over all gateways.

| change | without | with |
| --- | --- | --- |
| Repeated address queries share a transaction: reads in the first 2 s | 695–719 | 47–55 |
| the same: reads in the next 8 s, and etcd's CPU seconds | 3,100–3,200; 11–13 | 230–236; 5–7 |
| Events wait for a pause: their transactions during the return | 183–185 | 39–70 |
| Progress waits 1 to 2 s, not up to 0.5 s: record writes during the return, of which 600 are commits | 1,550–1,675 | 718–818 |
| A link's failure reaches only its node's volumes: the gateways' CPU seconds in 8 s, with the addresses unchanged | 11.2, 13.0 | 10.2 |
| A serving owner's commit precedes other writes | not measured by itself | |

| median removal; longest write, in ms | runs |
| --- | --- |
| the switches off | 121; 189, and 151; 229 |
| all but the addresses | 99; 144 |
| the switches on | 91; 119, and 88; 128 |
| later, with writes during changes and the new detector | 92; 127, and 107; 124, and 115; 162 |

The step from 241 to 121 ms came with other changes, such as one link for each node in place of one for each shard, and was not separated.
A gateway now sends its 20 removals in 2 to 2.5 transactions, and no read precedes them.

## Not solved

- The write p99 during the return is 91 to 114 ms, and was 205 to 315. The starting nodes use 6 CPU seconds and the others 5, in under 3 s on 8 cores.
  A profile shows mostly page faults, writes and allocation. TLS handshakes are a few percent.
- An addition is preceded by a read that probes etcd, which makes about 300 transactions.
- An addition now waits for a durable `FinishResync`, and meanwhile its owner reports the replica as current: 555 more record writes.
  Deferring that report like progress changes the order of events in two scenarios, which then fail.
- Reopening a dispensable replica after 200 ms, without the backoff from 10 ms, was dropped. When all three nodes restart, the first to fail then misses the takeover and needs a resync.
- The gateways spend about a third of a core on connections to the dead rack, five a second for each link.
