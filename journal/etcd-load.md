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
