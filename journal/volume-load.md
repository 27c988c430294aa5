# Getting each volume's load to the operator

## Problem

At 22,500 writes/s nothing could name the busiest volume. Only a gateway knows a volume's rates and latency, and
gateways have no authenticated listener.

## Options

These were compared by arithmetic, for 6,000 active volumes; only the last was built.

| option | fault |
| --- | --- |
| in each volume's record | 3,000 etcd writes/s at a 2 s interval, in conflict with generation changes |
| in the gateway's registration, which is already written every 2 s | no further writes, but about 0.8 MB/s of etcd history all day, for data that is rarely read |
| the same, for each gateway's first 10 volumes | cheaper, but it cannot answer for any other volume |
| the controller scrapes the gateways' metrics | that port is optional, unauthenticated and closed to all but Prometheus |
| a listener on each gateway | a new port on every hypervisor |
| a request key and one answer key per gateway | chosen: nothing is written until someone asks |

A first sketch put the request's revision into each answer. That was needless: an answer whose own revision is later than the
request is new, so the controller polls keys only and reads the values once.

In one run with 3,000 active volumes of 6,000, one `volume top` wrote 759 kB to etcd: 250 bytes per active volume.

The metrics are counters, because a gauge over 2 s misses most of a 60 s scrape interval. They cover 30 volumes per gateway at most.
A fleet with a few volumes on each of many gateways therefore has series for all active volumes, 8 each.

## Maintenance

`node maintenance start` had a related need for one order among controllers. Counting every flagged node as stopped makes
concurrent requests block each other for ever. A set of approved nodes needs a write when a waiting request becomes safe, but
clients of release 0.1.0 wait by polling a read. A queue in one entry needs neither: each request counts only those before it.
