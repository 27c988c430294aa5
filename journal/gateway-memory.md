# Bounding the gateway's memory without starving a volume

## Problem

200 volumes must fit in 512 MiB, a request can have 32 MiB, a volume can stall for 30 s, and a client
can stop reading replies for ever.

## Options

These were compared by arithmetic; only the last was built.

| option | fault |
| --- | --- |
| one semaphore for all | eight stalled 32 MiB requests take 256 MiB, and every healthy volume waits behind them |
| a fixed share per volume | 2 MiB each is less than one request |
| a share, and one request always admitted | 200 x 32 MiB = 6.4 GiB |
| segments and a window per connection | chosen |

Commands are cut into 256 KiB segments. A write's payload is read one segment at a time, and a
structured read is answered with one chunk per segment. A connection can always hold one segment, so
it waits only for its own replies. Above that it may hold as much as is still free in a shared
96 MiB, up to 16 MiB: the dynamic threshold rule of shared-buffer switches.

A simple reply cannot be cut: an error after its header forces a disconnect. Long reads of that kind
reserve their whole length from a second pool, a third of it per volume at most. Three stalled volumes
can therefore delay such reads of others. Short reads, structured reads and writes never wait for it.

## Second round: the pool for long simple replies failed

The last paragraph above was too optimistic. Three volumes limited to 2 MiB/s each held a third of that
pool while they waited for their limit, and another volume's 1 MiB read took 14 s. The kernel's
client uses only simple replies, so this was an ordinary case.

| option | fault |
| --- | --- |
| charge the rate limit before the pool | fixes throttled volumes only; three clients that do not read still block the pool for 30 s each |
| 32 MiB for each volume | nobody waits, but 500 paused volumes hold 16 GiB |
| always stream | every error after the first segment becomes a disconnect, which the kernel's client does not survive |
| read twice: verify, then stream | doubles the load and the rate charge, and only narrows the window |
| buffer if the volume's share has room, otherwise stream | chosen: no wait, and a disconnect needs both memory pressure and an I/O error |

Only the last was built. It also removed the second pool and the 30 s reply timeout. The threshold is now
per volume and a quarter of the free bytes. By arithmetic, with all of them, 11 stalled connections
left everyone else one segment; now 20 stalled volumes still leave 1 MiB.

Connections had the same shape of fault, so one table serves all listeners: NBD, the nodes' TLS port, the API and
`/metrics`. A plain limit lets idle sockets lock everyone out, and a timeout only makes them reconnect. So a
full table evicts an unauthenticated connection of the largest source. A separate, smaller limit on handshakes
was rejected, because thousands of volumes reconnect at once after a gateway's restart.

In one run with 6,000 volumes, 500 clients that left a 32 MiB read unread, each on its own volume, added 253 MiB to the gateway and
242 MiB of socket buffers; the report for release 0.1.0 was 2.1 GiB. 200 concurrent listings took etcd from 154 to 166 MiB, instead of to 2 GiB.

All seven tests of `tests/cluster/isolation.rs` fail on release 0.1.0.

## Copies

Payloads are copied out of the input buffer, and read data under 64 KiB into the reply buffer. Slices
would save a 4 KiB copy per request, but each would keep its whole receive buffer allocated: a 16 MiB
window of 4 KiB replies could hold on to 4,096 such buffers, and the accounting would not show it.
