# The nodes' CPU time with 900 nodes, before and after the new pacers

The failure detector, the pacers, the checkpoints' schedule and the node's default memory changed between 6142089b and cf613573. Both ran
`scripts/measure-rack-outage fleet-tmpfs --healthy 6s --outage 15s --rate-steps 10000,12500,15000` three times, alternately, on an otherwise idle guest with 32 AMD EPYC vCPUs.
The write p99 of cf613573 was 27, 18 and 40 ms at the failure, and 5.3, 4.6 and 5.5 ms in the resync.

The host stole up to 2.5 cores in the first run of 6142089b and up to 0.23 in the first of cf613573, so the cores below are those of the other two runs.

| phase | 6142089b: write p99, ms | the nodes' cores: 6142089b | cf613573 | etcd's cores: 6142089b | cf613573 |
| --- | --- | --- | --- | --- | --- |
| healthy | 5.1, 4.1, 4.7 | 4.3, 4.4 | 4.3, 4.1 | 2.1, 2.4 | 2.8, 2.2 |
| failure | 19, 20, 17 | 4.1, 4.3 | **6.2, 6.3** | 2.6, 2.8 | 3.3, 3.4 |
| rack away | 6.0, 3.2, 2.9 | 4.6, 4.7 | **6.2, 6.1** | 1.7, 1.9 | 2.6, 2.7 |
| resync | 15, 5.5, 5.7 | 13.6, 12.7 | 10.6, 10.4 | 5.4, 5.7 | 6.7, 7.2 |
| after the resync | 3.0, 3.1, 9.2 | 4.6, 4.4 | 4.2, 4.1 | 1.8, 1.8 | 1.9, 2.5 |
| 10,000 writes/s | 3.9, 3.0, 3.4 | 6.4, 6.3 | **9.3, 9.2** | 1.4, 1.5 | 2.5, 2.7 |
| 12,500 writes/s | 127, 4.7, 4.4 | 10.9, 10.4 | 10.5, 10.5 | 2.1, 2.2 | 2.4, 2.3 |
| 15,000 writes/s | 23, 2.8, 2.9 | 9.2, 9.1 | **12.4, 12.2** | 1.6, 1.6 | 2.1, 2.0 |

Those runs took 1,210 and 1,228 s of CPU time with 6142089b, and 1,353 s each with cf613573: 11% more. Full redundancy took 3.2, 2.5 and 2.6 s with 6142089b.

The later build starts checkpoints earlier, and 6142089b has a peak at 12,500 writes/s, above its cost at 15,000. Both suggested that the nodes checkpoint in the same phase, and now do so more often.

## The cause

With 900 nodes on one machine, each has a log of 9 MiB. A checkpoint at [half of the fill level](checkpoint-slack.md) then covers 1.7 MiB in 20 replicas, and consists mostly of their stamps and syncs.
So twice the checkpoints cost twice the wake-ups.

Three clusters of 30 such nodes ran at the same time on a loaded machine, each with 200 volumes and 17 writes/s on a node, for 80 s. Cells list three runs.

| build | checkpoints | the nodes' wake-ups, thousands | their CPU time, s |
| --- | --- | --- | --- |
| shortly before 5344bc0e | 90, 89, 88 | 132, 130, 131 | 15.8, 15.6, 15.7 |
| 6bbc9bbe | 179, 180, 178 | 152, 152, 152 | 17.9, 18.3, 17.8 |
| that, with the early start only for large checkpoints | 89, 88, 89 | 133, 132, 131 | 16.6, 16.2, 16.4 |

A checkpoint now starts early only with 8 MiB of work. The default sizes give it 80 MiB, so production nodes had no regression and get no change.
The remaining 4% have no counter that differs, and the profile is flat: no function of ours has 2%.

## With 900 nodes

6bbc9bbe and the fix alternated on an idle machine, with the command above.

| | 6bbc9bbe | the fix |
| --- | --- | --- |
| the machine's CPU time, s | 1,430, 1,239, 1,284 | 1,249, 1,190, 1,184 |
| the nodes' cores: failure | 7.6, 6.3, 6.9 | 4.5, 4.3, 4.4 |
| at 15,000 writes/s | 13.6, 12.2, 12.4 | 10.1, 9.8, 9.9 |
| in the resync | 12.6, 10.5, 10.2 | 14.2, 12.6, 12.8 |
| write p99, ms: failure | 14, 18, 26 | 34, 22, 22 |
| resync | 9.6, 5.2, 4.5 | 9.3, 6.5, 5.6 |

The cores are those of 6142089b again, in every phase. The nodes' first round of checkpoints has moved from the failure back into the resync.

**A wrong guess:** I expected that round to explain the higher p99 at the failure. It does not: 6bbc9bbe had 14 to 26 ms here, against 18 to 40 before, and the fix is no better.
That phase has about 1,000 writes of affected volumes, so its p99 is the tenth slowest of them. These runs show no regression of it.

At 6d7faaf8, on another machine, the failure had 20, 18 and 17 ms, **the resync 12.0, 7.3 and 6.2, and the step of 12,500 writes/s 24, 19 and 6.2.** So the fix saves CPU time, but a round of checkpoints now
shares the cores with this scenario's resync, and each round is twice as long. Starting each node's first checkpoint at a random fill level should spread the rounds. It was not tried.
