# Requests of a lost NBD connection

## Problem

QEMU and the kernel resend unanswered requests on another connection. Once the resent write is
acknowledged the guest may overwrite the block. If the first copy is sequenced after that, a read
returns older data than an acknowledged write. The first copy can wait in four places: the client's
TCP send buffer, the gateway's socket buffer, the gateway's input batch (throttled, or waiting for a
handover), and the coordinator's queue of unsequenced writes.

## Options

1. **Cancel when the reader sees the end of the stream.** It covers only the coordinator's queue.
   The end of the stream comes after the stale requests, and a reader under backpressure, or past a
   disconnect command, does not read at all.
2. **A new connection closes all earlier ones.** Safe, but it rules out multi-conn, and `nbdinfo`
   would disconnect a running guest.
3. **Poll the sockets for a hangup when a connection joins.** This was the first plan. It misses the
   kernel's multi-conn mode, which resends on a connection that already exists, so nothing joins.
4. **Option 3, and a poll before each batch once the volume has had several connections.** Chosen.
   The poll runs under the coordinator's lock; outside it the thread could be descheduled between
   the check and the submission. A volume with one connection makes no extra system call.

A first draft also polled before each connection's first batch, for the case that another gateway
had served the client meanwhile. That would drop a write that is followed at once by a disconnect
command and a close, for no gain: polling when the connection joins an ownership covers the case,
since any later owner fences this one.

On a Unix socket `POLLHUP` means a full close, and a half-closed client still gets its replies. TCP
reports only `POLLRDHUP` for both, so there a half-close counts as a close.

## TCP

No poll helps when the FIN is queued behind data, or lost in a partition: the old connection looks
open, and its retransmission can arrive seconds after the new connection. The server cannot probe,
because NBD has no unsolicited message. So TCP uses option 2, deferred to the new connection's first
write so that read-only tools disturb nobody, and does not advertise multi-conn. `tcp_multi_conn`
turns this off for sites whose TCP clients never resend. Its gain in throughput was not measured.

That let two clients with one identity write in turns. `attachments.md` has its replacement, a TCP keepalive probe.

## Release

A delay before the release would save a generation for tools that reconnect, but makes `owner` stale
and delays other gateways. There is none. Instead a second gateway waits 2 s for a release before it
refuses. The release starts only after etcd has answered one read: it cannot be undone, so starting
it during an etcd outage would lock out a client that reconnects to a healthy volume.
