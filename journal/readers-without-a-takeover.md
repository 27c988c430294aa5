# Readers come and go without a takeover

**Problem.** Only a takeover changes the list of attachments, and explicit readers were in it. So each `volume attach --read-only` and each detach fenced the writer's gateway, which then acquired the volume again. A tester (a model) saw the writer's p99 rise tenfold.

| option | result |
| --- | --- |
| Serialize the commands, or let the gateway make the takeover | Not built. It shortens the pause, and each command still causes one |
| Raise the epoch inside a running ownership | Not built. The fence and the proofs all assume one epoch for each owner |
| Keep readers only in etcd, like those of snapshots | A loss of etcd would end them, and a restore would bring a detached one back |
| **Store them with the settings, which a running owner already sends** | Chosen |

The list's epoch gave a reader three guarantees, and each has a replacement:

| guarantee | replacement |
| --- | --- |
| No gateway serves it after the detach | Only the owner's process can serve it, and that confirms the end. The entry stays, marked as ended, until then. So a repeated command cannot succeed without a confirmation or a fence |
| A rebuild neither loses it nor brings it back | An attach waits for `min_write_replicas` replicas, and a detach for every member. A rebuild takes the readers that all labels without a descendant have |
| A restored record cannot replace the replicas' state | A node refuses an owner whose [chain of the readers' changes](list-ancestry.md#divergent-labels) lacks its own last one |

A reader belongs to one list, whose next change adds it to the entries. That keeps the settings out of the rules that order lists. Every unusual state takes the former path: a migration, a volume that is not writable or not open, a silent member, and an interrupted detach.

**Result.** Four clients attached, connected and detached readers for 12 s, about 13 times a second, beside a writer of 50 blocks a second. The latency counts from each write's scheduled time.
These are test builds on a memory file system, run alternately on 13 reserved cores of a loaded machine. No reader was refused.

| build | writer's p99 in three runs | maximum |
| --- | --- | --- |
| with takeovers | 35, 60 and 50 ms | 78 ms |
| without | 10, 8 and 8 ms | 16 ms |

**Limits.** With a silent member, a detach takes 5 s longer. The seeded model of attachments does not take the new path.
