# etcd under 900 nodes

## Problem

The first runs of `scripts/fleet-local 30 30 30 6000` shared their 22 cores with other builds (load average 50 to 180).
That made the timings useless and the failures instructive: each is what an overloaded etcd would do to a real fleet.

| symptom | cause |
| --- | --- |
| 600 volumes attached at once: some were refused as unavailable | a takeover gave up on silent nodes after 500 ms, and a first connection took longer |
| etcd lost its leader during the attachment of 6,000 volumes, and held none in the next 100 s | retries: see below |
| creating 6,000 volumes took 82 s and 75,000 etcd requests, and 261 creations failed | etcd starved of CPU, with elections and 1,189 expired leases |
| idle, etcd used 1.3 cores | two wake-ups per node every 2.5 s: a keep-alive and a watch probe |

## The retry storm

A call without an answer was repeated on the next member, and a refusal ("no leader") moved on at once. So during an
election each node sent three requests every 700 ms in place of one every 2.5 s, and opened TLS connections to the two
members that it had not used. Each election also ended every watch, and all nodes read their entries again within 300 ms.
Gateways repeated batches of 120 records every 100 ms whenever etcd was slower than that.

| change | reason |
| --- | --- |
| a refusal does not advance to the next member early | only a failed connection says something about one member |
| background calls repeat after 1.2 to 1.8 s | two repetitions still fit into the 7 s lease |
| urgent calls repeat after twice the recent latency, 100 to 700 ms | exponential backoff was rejected: on paper it turns a 0.8 s election into a 1.5 s stall |
| a registration whose watch ended waits for its next renewal | renewals are already spread evenly |
| the witness backs off from 1 to 8 s | it wrote once a second on every node, both in an outage and during a mass creation |

With 90 nodes, two of three members killed for 10 s, and the following 10 s included, the first four changes and an earlier
form of the fifth took the nodes' attempts from 221/s to 100/s. They were not measured one by one. In a later starved
run etcd lost its leader again, and recovered by itself.

Local clusters of over 200 processes also get a 3 s election timeout. There etcd competes with its own clients for cores.

## Idle cost

A node watches only its own registration, and its next keep-alive finds an expired lease anyway. So its stream is no
longer probed. A wrong guess: that followers forwarding keep-alives to the leader were the main cost. One member alone used
0.7 cores against 1.1 for three, and a third of the profile was the kernel's wake-ups.

Floors were meant to be batched, but each volume's timer had its own phase. They are now due on a 1 s grid. A 10 s grid would
batch better, but a fleet that started together would then put 6,000 writes in front of an ejection.

## What separate machines showed

The scenario ran at 8, 90, 270 and 900 nodes. The 8-node run found the only failure: with two racks cut, the copies that
blocked writes were paced like any other, at 2.5 MB/s per node, and 8,479 writes failed after 30 s. Urgent resyncs are now
unpaced. At 90 nodes that took the stall from 11.0 s to 8.1 s (one run each).

The first comparison of images used `cksum`, and reported no two equal: an image ends with its own stamp page. It also
spent 25 s per node on holes. `bench checksum-images` skips both.

At 270 nodes, nine in ten resyncs ended within about 30 s and the hottest volumes' took over 65 s, at the pacer's minimum rate and with an
unchanged p99: the machines' own noise looked like harm. After the pacer's fix for noisy baselines, 900 nodes took 27 s. The sizes differ, so
that is not a controlled comparison.

At 900 nodes etcd kept one leader, and 60 leases expired, the number of nodes in the two racks that were cut off.

## Requests that grew faster than the fleet

From 900 to 2,700 nodes, requests grew 3.8 times when idle and 4.7 to 5.8 times in mass operations. Summing each role's
`mirrorvol_etcd_requests_total` by method around the steps of `scripts/fleet-local` showed three causes. These runs had 270 and 810
nodes with 1,800 and 5,400 volumes, on tmpfs, each size on its own 8-core VM. Each range has at least three runs.

| requests | 270 before | after | 810 before | after |
| --- | --- | --- | --- | --- |
| creation, all | 2,400–3,100 | 1,000–1,300 | 17,200–20,200 | 6,100–8,000 |
| creation, the nodes' transactions | 2,000 (two runs) | 640–760 | 12,900–15,000 | 3,200–3,800 |
| attachment, the gateways' transactions | 2,700–3,400 | 1,400–1,700 | 23,200–27,100 | 12,300–14,300 |
| idle after the creation, per second | 132–148 | 117–120 | 417–464 | 360–365 |
| idle and attached, per second | 138–144 | 126–127 | 406–421 | 360–364 |

1. **The witness.** An advance was three reads and a write, and a node repeats it for as long as a creation gives it replicas. That was
   72% of a creation's requests at 810 nodes. It is now one write, conditional on both keys. Alone, that took the creation from 20,200 to 10,249
   requests (one run each). It also made the idle figure vary: the 20 s sample held 1,650 to 2,600 witness requests at 810 nodes, and now 430 to 540.
2. **Small batches.** With three transactions in flight, a gateway's operations left in many small ones.

   | a partial batch waits for the outstanding one | gateways' transactions at 810 nodes |
   | --- | --- |
   | never | 23,200–27,100 |
   | always (one run) | 12,500 |
   | at most 50 ms | 17,000–19,600 |
   | at most twice the mean latency, 50 to 700 ms: chosen | 12,300–14,300 |

   "Always" would fail a new operation together with one that is about to time out. The price of waiting is up to one more round trip to etcd for an
   ejection. In six alternating pairs at 270 nodes, ejecting a rack took 111 to 406 ms, against 118 to 377 ms; the script polls every 200 ms.
3. **Duration.** On fixed hardware three times the fleet takes 3 to 15 times as long, and keep-alives are a rate: 0.4 per process and second.
   They are now about half of a creation's requests at 810 nodes. This is not fixed. A longer lease would delay every failover of a dead owner.

The idle rate now grows 2.8 to 3.1 times for three times the fleet. It grew about 3 times before too, so these sizes did not reproduce the 3.8.
The total of a mass operation is a third to two thirds of what it was, but on one machine it still
grows faster than the fleet: about 6 times for a creation, and 9 times for the gateways' transactions of an attachment. The likely reason for the
latter is that a saturated machine spreads the operations out, so that fewer share a batch. A longer pause of the witness during a creation
was rejected, because it would widen the window in which a rollback goes unnoticed.

## A second attempt

Counts without lease renewals, from 90 and 270 nodes with 600 and 1,800 volumes, on one machine at a load average of 40 to 90. Each figure is
a single run. A creation includes the following 12 s (the first two rows) or 20 s.

| | creation: 90, 270 | attachment, the gateways' transactions: 90, 270 |
| --- | --- | --- |
| before | 729, 6,013 | 304, 2,158 |
| the witness advances at the start and the end of a series; the record and the cluster record are read together | 875, 5,385 | 204, 1,494 |
| space reports also wait for 2 s without a new replica | 664, 2,239; and 651, 1,694 | 269, 1,772 |

The witness alone gained little, which was a wrong guess: the new space reports cost three requests per node and second for as long as the creation lasted.
Its longer pause is acceptable now, because a lone replica no longer relies on the counters (`etcd-continuity.md`). A creation now grows 2.6 to 3.4 times.

An attachment still grows faster than the fleet. Its operations grow 3.1 times, about nine per volume, but fewer share a transaction: the one load generator opens a fixed number of
volumes at a time, spread over three times the gateways. A gateway could only restore the batches by delaying each attachment, which was rejected. With one load generator per
gateway, 90 nodes took 128 transactions. The run at 270 overloaded the shared machine, refused five attachments and gave no figure, so that explanation is unconfirmed.

## One client for each gateway

That explanation holds. On an 8-core VM with tmpfs, 60 and 180 nodes attached 400 and 1,200 volumes through 2 and 6 gateways. The counts exclude lease renewals.

| clients | 60 nodes | 180 nodes | growth |
| --- | --- | --- | --- |
| one for all, with 256 concurrent connections | 233, 185 | 1,025, 987 | 4.4, 5.3 |
| one for each gateway, with 64 | 215, 272, 293 | 656, 655, 713 | 3.1, 2.4, 2.4 |

The gateways' operations grow 2.9 to 3.3 times in both cases. A fleet's hosts start their guests independently, so `scripts/fleet-local` now uses the second. The product did not change for this.

In these runs a creation took 0.6 and 8.5 s, and 300 and 4,800 requests. That was not traced. The larger cluster allocates 15 GB of reserve files meanwhile.

## The steady load

With 900 nodes etcd used 2.3 to 3.5 cores without any fault. A profile with 60 nodes, 2 gateways and 400 volumes at 100 writes/s was mostly wake-ups: Raft's streams took 23%,
Go's `sysmon` 17%, and applying entries 5%. So requests count, and their bytes do not. Each row is one run of 30 s on a shared machine.

| | log entries/s | etcd's CPU, ms/s |
| --- | --- | --- |
| before | 21 | 659 |
| space reports have a budget and mostly skip the node's record; periodic requests share slots of 50 ms | 16 | 593 |
| the same with slots of 500 ms, which hold 12 processes. At the design point a slot of 50 ms holds 18 | 16 | 478 |
| slots of 50 ms, and status writes wait 3 ms for each other and stay in their groups | 6 | 596 |

- Every write is a major change to a nearly empty replica, so each node reported once a second, with three log entries.
- The acked position of a volume that had been idle for 10 s left at its next control pass, alone. It now joins the next group, up to 1 s later. The share of excused losses
  in 6,000 seeds each was 0.18% (general) and 0.88% (majority), against 0.20% and 0.85% in the last full run.
- The logged reads and the audits are a small part: 3 log entries/s of the controller, and a tenth of the requests.
- Longer leases and rarer acked positions were rejected, since both weaken a detection. A long-lived stream for renewals was not tried; setting up streams is about a tenth of the profile.
