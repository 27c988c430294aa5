# The end of a migration needs evidence, or the operator's choice

**Problem.** Three fixes of `migration --revoke` each caused new bugs. The command selected the survivor from [stored flags](bugs/revoke-ignores-last-writer.md), which a
[move](bugs/moved-source-survives-revoke.md) dropped and a [reset or restart](bugs/wrong-later-writer-flag.md) made wrong. Even correct flags do not show [which guest runs](bugs/revoke-keeps-dead-destination.md).

**Rule.** If the permit has had competing writers, one outlasts it only if `--keep` names it, or if its gateway answers a probe with evidence from an open connection: it has written during
the present ownership. No other gateway may have an active writer, and a change of the writers repeats the probe, so no rival can have written after the answer. Otherwise the command fails. A lost connection, ownership or process loses the evidence, which can only cause a refusal.
The record stores one bit, that a client which may have written has left. Writes wait for no swap.

| rejected | reason |
| --- | --- |
| Always require `--keep` | It breaks the released procedure for guests that open the volume by name |
| Refuse only while both gateways have a writer | A disconnected source would survive a destination that wrote and left |
| Keep the flags, and only refuse on them | The first write would still need etcd, and each move would have to carry them |
| Keep a sole writer that has neither written nor been interrupted | It was the rule at first, and lost data twice: [a lost first write](bugs/half-open-writer-without-writes-is-kept.md), and [the answer of another client](bugs/stale-probe-answer-keeps-source.md) |
| Keep the last writer beside an active rival | It was the rule at first. The rival can write after the answer, and [the last writer may be dead](bugs/revoke-keeps-dead-source.md) |
| `--keep GATEWAY` | A source that has moved is on the destination's gateway. A move changes the attachment's id |

**Cost.** `--revoke` and `takeover` fail in states that they used to decide: the last writer is suspended, its gateway has restarted, or the other gateway has read since. Under a permit each takes up to three more swaps,
and waits up to 10 s for a gateway that does not answer. After a loss of etcd, a stopped gateway fences every writer that had a rival, even the last one.

**Tests.** `attachments_migration.rs`, and `attachment/tests/migration.rs` in the core. Six cluster tests that expected `--revoke` to decide now expect the refusal; five of them then name the survivor or detach, and all keep their assertions.
The decision tables of the flags were replaced.
