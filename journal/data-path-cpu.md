# What a loaded request costs

## Problem

A replicated 4 KiB write took 71 us of CPU time in all daemons. The goal is 48 us, which is 21,000 writes/s for each core. [offload-threads.md](offload-threads.md) has the method and the rates.

## Profile

One volume at depth 128, before any change, on a busy machine. The machine has no hardware counters, so these are shares of timer samples.

| share, % | gateway, 4 KiB writes | nodes, 4 KiB writes | gateway, 1 MiB writes | gateway, 4 KiB reads |
| --- | --- | --- | --- | --- |
| kernel | 51 | 57 | 53 | 49 |
| of the total: waking and switching threads | 13 | 23 | 14 | 16 |
| AES-GCM | 10 | 4 | 23 | 6 |
| `memmove` | 7 | 4 | 9 | 8 |
| MessagePack's own functions | 2 | 3 | | 3 |
| mimalloc | 1.5 | 4 | | 3 |

The rest is flat. The binary already used mimalloc, and its samples are probably cache misses on its free lists.

## Roofline

| stage | cost of a request | bound |
| --- | --- | --- |
| one fio job | 8 to 12 us | 85,000 to 125,000 requests/s, so 150,000 needs several connections |
| a wake-up of another thread on these virtual machines | about 25 us on both sides together | a batch of 30 pays 1 us for each of 12 hops |
| the gateway's shard for reads, with its other tasks offloaded | at most 5 us | 200,000 to 225,000 reads/s, the best runs |
| AES-128-GCM with ring, six times | 0.87 us each | 5 us of a write |
| the first write to one tmpfs file, which holds its inode's lock | `dd`: 1.4 GB/s on the busy machine | the rebuild of one volume |

## Changes

| change | result | kept |
| --- | --- | --- |
| A read's whole blocks go to the NBD socket by reference, and the encoder borrows block data instead of cloning it | Together, on one thread: the gateway took 10.5 to 14.3 us for a read, against 12.4 to 16.4. The runs did not alternate | yes |
| AES-GCM from AWS-LC, which uses AVX-512 | 0.47 against 0.87 us for 4 KiB, and 1.5 against 2.6 us for 16 KiB. By calculation 4% of a small write, and 10% of a bulk writer's gateway | no |
| rustls's unbuffered API | Not built. In 0.23.49 it still copies each plaintext record | |
| An own record layer after rustls's handshake | Not built. It would save two cached copies on each node, an estimated 2 to 3%, and add key updates and record parsing to this project | |
| Encoding a write once for three replicas, or fixed layouts for frequent messages | Not built. All of MessagePack is about 3%, and each link encrypts its own copy anyway | |

AWS-LC beside ring would be two cryptographic libraries. Alone, its generator's first use takes 39 to 48 ms of CPU time in every process, for jitter entropy, and so in every node
of a returning rack. `AWS_LC_SYS_NO_JITTER_ENTROPY=1` omits that at build time. With it, the replacement is worth measuring at 900 nodes.

## The missed goals

| goal | best measured | remaining bottleneck |
| --- | --- | --- |
| 150,000 writes/s for one volume | 173,000 with four connections on one host, 140,000 on another; 95,000 with one connection | For one connection, the round trip through all threads at depth 128: no thread is saturated |
| 400,000 reads/s | 180,000 | The gateway's shard. It wakes six threads, verifies the data, and takes a queue's lock for each message |
| 21,000 writes/s for each core | 17,500 on one thread, and 14,900 with offload threads | The nodes take 44 of 57 us. On tmpfs about 40% of that is in the threads that copy to the log and the image |
| 1 MiB writes at twice the QEMU mirror | 1,030 MiB/s on tmpfs, with polling; not compared with the mirror | No thread is saturated, so probably the window of 2 MiB |
| a rebuild at 2,000 MiB/s | 800 MiB/s for one volume, on the busy machine | The image's inode lock, on which the disk threads spun for a quarter of the target's samples. Then the target's shard, which still verifies and copies pulled blocks |
