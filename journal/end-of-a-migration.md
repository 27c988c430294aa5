# The end of a migration needs evidence, or the operator's choice

**Problem.** Three fixes of `migration --revoke` each caused new bugs. The command selected the survivor from [stored flags](revoke-ignores-last-writer.md), which a
[move](moved-source-survives-revoke.md) dropped and a [reset or restart](wrong-later-writer-flag.md) made wrong. Even correct flags do not show [which guest runs](revoke-keeps-dead-destination.md).

**Rule.** If the permit has had competing writers, one outlasts it only if `--keep` names it, or if its gateway answers a probe with evidence from an open connection: it has written during
the present ownership, or it has no rival left and has neither written nor been interrupted. Otherwise the command fails. A lost connection, ownership or process loses the evidence, which can only cause a refusal.
The record stores one bit, that a client which may have written has left. Writes wait for no swap.

| rejected | reason |
| --- | --- |
| Always require `--keep` | It breaks the released procedure for guests that open the volume by name |
| Refuse only while both gateways have a writer | A disconnected source would survive a destination that wrote and left |
| Keep the flags, and only refuse on them | The first write would still need etcd, and each move would have to carry them |
| `--keep GATEWAY` | A source that has moved is on the destination's gateway. A move changes the attachment's id |

**Cost.** `--revoke` and `takeover` fail in states that they used to decide: the last writer is suspended, its gateway has restarted, or the other gateway has read since. Under a permit each takes up to three more swaps,
and waits up to 10 s for a gateway that does not answer. After a loss of etcd, a stopped gateway fences every writer that had a rival, even the last one.

**Tests.** `attachments_migration.rs`, and `attachment/tests/migration.rs` in the core. Six cluster tests that expected `--revoke` to decide now expect the refusal; five of them then name the survivor or detach, and all keep their assertions.
The decision tables of the flags were replaced.
