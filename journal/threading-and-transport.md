# Threading and transport

The I/O thread described here was later replaced by [shards](shards.md), and the limit on bulk writers by [the nodes' reports](bulk-writers.md).

## Problem

One gateway and three nodes must carry 300,000 mirrored 4 KiB writes/s, which is 1.26 GB/s through
each of three TLS connections, with depth-1 latency near the bare network hop. The same code must
leave 13,000 idle links almost free.

## Design

- **One tokio task per connection** encodes, encrypts, decrypts and decodes. A sender only appends
  to a vector under a lock. Under load one system call carries up to 128 KiB out or 256 KiB in.
- **rustls is driven directly after the handshake.** It asks its reader for 4 KiB at a time, so the
  socket is read into a per-thread buffer first. Idle connections therefore own no read buffer.
- **One batch per poll.** tokio cannot steal a task from a worker's LIFO slot, so a task that loops
  starves the task that it has just woken. Connections and the node's driver wake themselves and
  return instead. A woken task runs next on the same thread, and an idle worker can take the rest.
- **Start-time fair queueing per volume**, with `TCP_NOTSENT_LOWAT` at 128 KiB.
- **One I/O thread until it is saturated**, see the last sections.
- **The node is one task** around the protocol and the storage engine. It waits on the disk's
  eventfd in the runtime's epoll set, and has no timer of its own while idle.

A thread per connection was not built or measured.

## Measurements

`cargo run --release -p mirrorvol-wire --example transport_benchmark`: loopback, no disk, closed
loop, 2 s per row, glibc's allocator. The 32-core AMD EPYC virtual machine was running other builds
and tests (load average 3 to 18), so differences below about 30% are noise. CPU time is per mirrored
write and covers all four endpoints. Three consecutive runs of the final code:

| workload | writes/s | p50 | CPU |
| --- | --- | --- | --- |
| bare TCP without TLS, depth 1 | 7,500, 9,100, 7,000 | 128, 101, 119 us | 149 to 181 us |
| 4 KiB, depth 1 | 6,100, 6,300, 3,900 | 150, 145, 204 us | 302 to 414 us |
| 4 KiB, 8 volumes at depth 16 | 228,000, 203,000, 148,000 | 0.53, 0.58, 0.75 ms | 23 to 30 us |
| 4 KiB, 8 volumes at depth 64 | 254,000, 223,000, 192,000 | 1.9, 2.2, 2.5 ms | 22 to 28 us |
| 256 KiB, depth 16 | 6,200, 5,700, 4,900 | 2.4, 2.7, 3.0 ms | 1.0 to 1.2 ms |
| 4 KiB, depth 1, beside the 256 KiB writer | 670, 750, 640 | 1.4, 1.2, 1.3 ms | |

**The goal of 300,000 writes/s is not met reliably.** One run reached 360,000 at depth 64, with
mimalloc; another of the same build reached 218,000.

A profile at depth 64 shows 36% kernel, 20% AES-GCM, 9% allocator and 7.5% `memmove`. One direction
of one connection runs on one core at a time, so the next step would be several connections per
node, or separate tasks for encryption and for the system call.

`--example idle_links`, one run: 1,000 identities are issued in 1.2 s. An idle link takes 22 KiB of
process memory for both ends, and 6,500 of them took 0.16 s of process CPU time in 20 s. That leaves
out the kernel's sockets and keepalive timers.

## What was tried

| change | result | kept |
| --- | --- | --- |
| Reno instead of the host's BBR | 256 KiB writes/s in three adjacent pairs: 3,800 to 5,700, 3,300 to 5,200, 4,200 to 9,300. At 4 KiB and depth 64: 192,000 to 236,000, 110,000 to 218,000, 215,000 to 360,000 | yes |
| `TCP_NOTSENT_LOWAT` of 8 MiB | no gain in throughput (178,000 against 244,000 at depth 64) | no |
| batches of 48 KiB out and 64 KiB in | 30 us of CPU per write instead of 23 | no |
| batches of 256 KiB | within the noise | no |
| glibc without heap trimming | within the noise | no |
| mimalloc | within the noise by itself | |

My first guesses for the limit of about 1 GB/s per link were the low-water mark and page faults
from heap trimming. Both were wrong; changing the congestion control lifted it. I also expected
rustls's unbuffered API to remove most copies, but it still copies each plaintext record, and all
user-space copies together are only 7.5%, so I did not build it.

Reno has a cost. With BBR the small writer beside the bulk writer had a p50 of 0.5 to 0.7 ms, and
with Reno 0.5 to 1.4 ms, probably because the backlog moves into the receiver's socket buffer, where
nothing can overtake it. Either is far from the 0.15 ms of the small writer alone. A cap on that
buffer, or a separate connection for bulk volumes, has not been tried.

## Threads, end to end

Whole clusters through NBD, on idle 32-core virtual machines, one short run for each cell.

| node threads, gateway threads | tmpfs, 16 volumes at depth 64: writes/s | its CPU per write | disk, depth 1: p50 | its CPU per write | disk, reads/s | their CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 1 | 54,000 | 66 us | 0.67 ms | 831 us | 68,000 | 46 us |
| 2, 2 (default) | 85,000 | 71 us | 0.73 ms | 954 us | 78,000 | 64 us |
| 2, 4 | 122,000 | 82 us | 0.72 ms | 938 us | 81,000 | 74 us |
| 4, 8 | 110,000 | 95 us | | | | |

A single-threaded event loop is the cheapest and the fastest at low load, and work stealing has twice its throughput. Both remain, behind `worker_threads`. At depth 1 a gateway with four
threads made 7.6 futex calls per write, since each write wakes three link tasks, and used 540 us of CPU per millisecond against 317 us with one thread. The default fell from four to two.

Throughput stops near 125,000 writes/s, and 1 MiB writes on tmpfs at 609 MiB/s. Both are 500 to 600 MB/s for each link, which one task encrypts and one decrypts. The profiles are flat:
copies 8 to 22%, wake-ups 17%, AES-GCM 5%. Huge pages for the whole heap changed nothing (85 to 90 us per write either way) and added 75 MiB of RSS. What is left to try is one runtime for each
core with its own links, and several engines in a node.

## One I/O thread

With 30 nodes at 2,000 requests/s, the runtime's threads were switched 13 times per request, and the profile was flat: cold caches and wake-ups. On tmpfs, a node's driver
spent 8 us per write, much of it on cache misses for data that another core had decrypted. Each row below is one run of 1 to 4 s on an idle 32-core virtual machine, except the last column.

| model | depth 1, p50 | uniform writes/s, CPU each | reads/s | sequential MiB/s | 30 nodes: healthy p99 |
| --- | --- | --- | --- | --- | --- |
| work stealing, 2 threads each | 0.77 ms | 24,600, 139 us | | | 7.3 ms |
| the same, polling | 0.62 ms | | | | |
| one thread each | 0.73 ms | 24,800, 129 us | 55,000 | 275 | 4.9 ms |
| the same, polling | 0.49 ms | | | | |
| 2 threads in the gateway, 1 in a node | | 24,800, 129 us | 72,000 | 348 | |

One thread wins below saturation and loses above it. So links start on one thread, and move to the workers while the data path's tasks run for more than 0.82 cores.
They return below 1.4 cores: 59,000 reads/s took 0.87 cores on one thread, and 72,000 took 2.15 on several. Thresholds of 0.8 and 0.7 kept the links on the workers for good, at 194 us per write.

- **Thread per core** was emulated with four single-threaded gateways, on a busy machine: 86,000 reads/s against 66,000, the same write rate, and 203 us per write against 156. It limits
  one volume to one core, and a connection would have to change threads once it names its volume. Not built. It is the next step for reads.
- **Moving the NBD connections too** gained nothing: 70,000 reads/s against 72,000, and 93,000 writes/s on tmpfs against 98,000.
- **A lost wake-up.** The first version stalled a link for 17 s. The send queue kept the waker of the task that had polled it first, which no longer ran the link.
- **Handshakes** then held the I/O thread. A profile of a rack's return at 900 nodes showed P-384 arithmetic, although the docs said P-256: the library's default had been assumed.
  Keys are now P-256, and handshakes run on the workers. Neither was timed alone.

## Polling

Polling removes four wake-ups from a write at depth 1, which is a third of its latency, and takes a core in each of four processes. Polling after every event would take those cores under any
load, so it applies only after 16 consecutive idle and busy periods under 0.5 and 1.5 ms. Concurrent load never has an idle period, and sparse load has long ones.

## A small writer beside a bulk writer

The bulk writer's 2 MiB window was queued ahead of the small write in the link, the log and the device. Now its parts go one at a time while another volume of the gateway
sends small writes to one of its nodes. One run each; the small writer alone had a p99 of 0.85 ms.

| part | small writer's p50, p99 |
| --- | --- |
| no limit, on another machine | 7.2, 13.2 ms |
| 256 KiB | 1.9, 3.1 ms |
| 128 KiB | 1.4, 2.8 ms |
| **64 KiB** | 0.83, 1.5 ms |

The price is the bulk writer's throughput: by calculation 64 KiB per round trip, about 80 MiB/s here. Counting every volume of the gateway would have imposed that on each
production gateway all the time, so only shared nodes count. Small writers behind another gateway are not protected.

## Returning to the I/O thread

A node's work hardly grows when its links move to the workers, so at 1.0 to 1.4 cores it returned after every interval, and was saturated half of the time. A return that saturates the thread
at once now doubles the delay of the next, up to 3 s. On tmpfs, with 16 volumes at depth 64 and three alternated runs: 126,400, 126,200 and 125,600 writes/s, against 123,400, 88,900 and
122,000 before and 121,000, 124,800 and 132,600 for the Baseline. That is about 2%, and less than I expected.

Thread per core was emulated again, on the disk, two runs each: 55,000 to 56,000 reads/s with one gateway, 64,000 with two and 73,000 to 77,000 with four. The write rate was the same, at 10 to 20% more CPU
time. The nodes' I/O threads were then 80% busy, so the goal of 120,000 would need several engines in a node too. Not built.
