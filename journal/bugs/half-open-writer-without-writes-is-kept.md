# `--revoke` keeps a half-open TCP writer whose first write was lost

**Finder.** A model that tested the clients, with qemu-io (3 of 3 runs).

**Symptom.** Under a migration permit, a guest that has not written loses its TCP connection without a
reset at the gateway, and queues its first write. The other gateway's guest writes that block, flushes
and exits. Before `tcp_timeout`, `volume migration --revoke` exits with 0 and keeps the first guest.
It reconnects, and its unacknowledged write overwrites the flushed one.

**Cause.** `merge_evidence` answers `NoWrites` without checking the connection's liveness, and
`check_kept_writers` accepts that answer.

**Fix.** [`NoWrites` is no evidence any more](../end-of-a-migration.md), on any transport. A TCP probe of the client's host would not
suffice, nor would an exception for Unix sockets: a proxy keeps its side of the connection open in both cases.

**Cost.** A destination that opened the volume by name needs `--keep` until its first write.

**Tests.** `half_open_tcp_writer_without_writes_is_not_kept_after_another_clients_write`,
`guest_without_writes_is_not_kept_after_its_rival_wrote_and_exited`.
