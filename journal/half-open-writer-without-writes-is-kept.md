# `--revoke` keeps a half-open TCP writer whose first write was lost (open)

**Finder.** A model that tested the clients, with qemu-io (3 of 3 runs).

**Symptom.** Under a migration permit, a guest that has not written loses its TCP connection without a
reset at the gateway, and queues its first write. The other gateway's guest writes that block, flushes
and exits. Before `tcp_timeout`, `volume migration --revoke` exits with 0 and keeps the first guest.
It reconnects, and its unacknowledged write overwrites the flushed one.

**Cause.** `merge_evidence` answers `NoWrites` without checking the connection's liveness, and
`check_kept_writers` accepts that answer.

**Suggested fix, not attempted.** Reject `NoWrites` for a TCP writer if `has_departed_writer` is set;
`--keep` still works. Rejecting it for every writer would also fix
journal/stale-probe-answer-keeps-source.md.

**Test.** `half_open_tcp_writer_without_writes_is_not_kept_after_another_clients_write` in
crates/core/src/attachment/tests/migration.rs, an expected failure. It injects the `NoWrites` answer,
so a fix in `merge_evidence` would need a different test.
