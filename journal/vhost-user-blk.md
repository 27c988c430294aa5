# vhost-user-blk

The NBD socket was about a quarter of the gateway's thread, and libvirt 9.0 cannot make an NBD disk reconnect. QEMU's behavior below was read in its
source (7.2 and the current one), and run with 7.2.

## Which of rust-vmm's crates

| crate | decision |
| --- | --- |
| `vhost-user-backend` | No. It has its own threads, so every request would cross to the volume's shard and back |
| `vhost`'s request handler | No. It blocks, so a queue's stop could not wait for requests on the shard, and a reload could not pass on its private state |
| `vhost`'s message types and front end | Yes. The load generator uses that front end, so the tests do not check our framing against itself |
| `virtio-queue` | No. It cannot build a chain from a recovered head |
| `vm-memory`, `virtio-bindings` | Yes |

`vm-memory` does not survive a truncated file. Requiring `F_SEAL_SHRINK` would exclude hugetlbfs files, and would not cover a missing huge page. So a SIGBUS handler
replaces the mapping, and the access reports the loss. Its zeros never reach the volume.

## Where the unanswered requests are recorded

| option | problem |
| --- | --- |
| Answer in order, so that the used index suffices | A write that waits for replicas blocks all reads |
| The protocol's shared in-flight buffer | QEMU 7.2 does not migrate it. After a migration from a dead gateway, the destination would start at the used index, repeat answered heads and miss others |
| Reorder the available ring | It is the driver's |
| **The used ring's unpublished elements** | Needs `avail_event` as the end of the record, so a driver without it is answered in order |

The last one makes a crash, a reload, a pause and a migration the same case. A reload therefore passes only the messages that set the device up, and a pause need not wait for
throttled or blocked requests. A test crashes the device before every store. The first layout marked only displaced elements, and could not tell a half-published element from one of the last lap.

## Errors

QEMU has no `werror=stop` for this device, so a timeout would reach the guest's file system. The device repeats the request instead.
The fault runner then found a stale read: a timed-out write had taken effect, an overlapping one was answered, and the repetition undid it. Block devices promise no order for
concurrent writes, but our history checker does. Removing the timeout would have blocked handovers, and serializing all overlapping writes would slow hot blocks.
So only requests that overlap a repeated write are repeated behind it. Between the two writers of a migration, such a write [fails instead](bugs/repeated-write-in-a-migration.md).

## What QEMU does

| behavior | consequence |
| --- | --- |
| It restarts the queues at a reconnection, even for a paused guest that has migrated away | **The returning gateway repeated the source's old requests.** The guest test reproduced it. A connection that begins with logging now starts nothing until the guest adds a request, or logging ends |
| It discards the dirty log of a closed connection | Such a connection marks all pages. If the migration ends first, [the destination refuses the guest](bugs/lost-dirty-page-log.md). The first guess was that no back end could detect that |
| Before 9.1, a close while the device is stopped removes its event handlers | The connection stays open while the volume is refused. The guess that it never reconnects was wrong: the socket does, without a handshake |
| With `CONFIGURE_MEM_SLOTS` it then sends no regions | The guest hung, and QEMU aborted at the next migration. Without that feature the guest continues. The price is a limit of 8 regions |

The first guest test passed with the dirty log disabled: its guest's processor had touched every page that a read filled. The test now has a direct reader, and compares both memories.

## Interrupts

A `write` to a full, blocking eventfd blocks, and QEMU shares that file's flags and counter. An eventfd cannot be reopened, and a poll before the write races.
So an interrupt is the completion of an empty Linux AIO read, for which the kernel increments the counter without blocking. In a loop on a loaded machine, that took 630 to 696 ns of CPU time, and `write` 263 to 315 ns.

## Speed

`scripts/measure-frontends`, 32 idle cores, tmpfs, three alternating runs of each batch size, in thousands of requests a second:

| | NBD, both builds | 256 requests a batch | 32 a batch |
| --- | --- | --- | --- |
| 4 KiB reads, depth 512 | 128 to 174 | 140 to 188 | 235 to 245 |
| 4 KiB writes, depth 512 | 133 to 157 | 119 to 140 | 99 to 152 |
| 4 KiB writes, depth 128 | 70 to 76 | 67 to 73 | 67 to 79 |
| 4 KiB writes, depth 1 | 3.6 to 5.2 | 5.1 to 5.6 | 5.3 to 5.7 |

**The goal of 250,000 writes a second is missed, and the frontend makes no difference to deep writes.** On a loaded machine its own functions were about 5% of the gateway's samples, besides its one copy.
Copies were 19%, and encryption 10%. At depth 128 the gateway mostly uses less than one core, and the median is 1.7 ms: the rate is the depth divided by the latency of the replicated path.
A volume has at most 2 MiB of unacknowledged writes, so the goal needs 2 ms for 512 writes, and they take 3.2 to 5.1 ms. Smaller batches were expected to overlap that path's stages, and did so only for reads.
