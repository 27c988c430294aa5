# Attachments are an allow list

## Problem

A fence was a deny list of identities that the gateway inferred from processes, addresses and disconnections. Each lost copy of that list admitted a writer, so the
list was copied to `state_dir`, to a file beside the socket and to other gateways, and each copy needed rules for restoring it. About ten known issues had this cause, and three
overwrote data. A model-labelled review counted 8,386 source lines of client handling.

## Options

| option | result |
| --- | --- |
| More cases in the deny list | Each earlier series added a state (suspended, preempted, superseded, from a backup) and new failing seeds |
| The list in the generation | No generation commits below `min_write_replicas`, and `detach` must work there |
| The list only in etcd | A restore brings a detached id back, and a loss ends every guest |
| No process identity | A QEMU that reconnects by name must be admitted, with its old writes, or the name refused for good |
| **The list in etcd and in each replica's label, and a volatile table of ids on each host** | Chosen. Missing state admits nobody |

## Decisions

- **Only a takeover's first swap changes the list.** So the list is constant during an ownership, and the replica stores it in the same log record as the fence. Raising
  the epoch with a plain swap would leave an owner in the record that owns nothing. The cost is a takeover for each attach and detach, and a release before a new by-name writer.
- **The record confirms nothing.** A command reads the replicas' labels. That removed the revocation entries, their relay through the nodes and the gateways' acknowledgements.
- **Explicit readers are in the list too.** They then survive a rebuild, and have the same detach. That detach interrupts the writer, which needs etcd to resume, so the command first waits for
  the writer's gateway. Implicit readers are only in the record: `qemu-img info` must not cause a takeover.
- **An exited writer is marked, and stays listed** until the next change. Removing it would cost a second takeover for each `qemu-img`, or give one epoch two lists.
- **`volume takeover` moves an implicit attachment** instead of ending it. Nobody has written since, so its process may continue on the new gateway, and a takeover back reverses it.
  A test with QEMU then overwrote a successor's block on a shared volume, where no writer replaces another. So sharing ends such an attachment.
- **A rebuild that gives up a member keeps the attachments only if two others have not restarted.** A detach needs only one member, which may be the lost one. Keeping none was tried, and ended the
  guests of every volume on a dead node. Requiring two members for a detach makes it fail below `min_write_replicas`. What remains is a detach while two running members were unreachable, followed by
  the loss of etcd and of the third. No surviving write is at risk there: a successor's list reaches a replica before its writes.

## Wrong guesses

- A command first counted a replica with the same *or a later* list. On a restored record without the attachment, `detach` then changed nothing and succeeded. It now needs an equal list and a confirmed record.
- An unconfirmed record first could not change at all, which blocks the detach before a promotion. It may become empty, since an empty list brings no id back.
- A takeover whose change needs a confirmed record hung if etcd restarted before its swap. It now omits the change, confirms the record, and the caller repeats.
- A rebuild first intersected the newest list with that of any later fence. A takeover of a restored record fences a stale replica in just that way, so valid attachments were lost.
- A higher epoch alone first made a list the successor. One seed in 600,000 showed an owner that a restore had erased before it reached any node. It arrived later with its higher epoch,
  and replaced the list. That could revert a detach, so each entry now has the epoch of its addition: a list that is as recent and lacks the entry has ended it. Such an owner can still
  drop a later attachment, or bring sharing back. If an owner from before a rebuild stores its list after it, the replicas refuse the rebuilt record and the operator
  rebuilds again (7 of 200,000 seeds). Giving rebuilt entries the new epoch would avoid that, but would let an erased rebuild revert a detach.

## What users lose

- A new by-name client replaces a writer that has closed its connections without `NBD_CMD_DISC`, even if it only reads.
- An explicit socket does not protect a writer that has closed its connections itself, as a forwarder does, because fio's parent process does the same. The simulated second process leaves before such a guest returns.
  At first a restart of the gateway ended the protection too, and [a real QEMU overwrote its successor](allow-list-check.md). The host table now has the socket's writer.
