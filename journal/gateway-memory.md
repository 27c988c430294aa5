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

## Copies

Payloads are copied out of the input buffer, and read data under 64 KiB into the reply buffer. Slices
would save a 4 KiB copy per request, but each would keep its whole receive buffer allocated: a 16 MiB
window of 4 KiB replies could hold on to 4,096 such buffers, and the accounting would not show it.
