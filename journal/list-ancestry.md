# The ancestors of an attachment list

An owner that a restore of etcd has erased can reach its nodes late, with a higher epoch than the live owner's. Replicas compared lists by epoch, and refused only a list that returned a detached id.
So they accepted the erased list. The next rebuild then lacked every attachment made since the restore, and had the erased history's sharing.
`later_list_of_an_erased_history_does_not_end_an_attachment` showed it, and 1 of 400,000 attachment seeds.

| option | result |
| --- | --- |
| An epoch for the sharing flag, like an entry's `listed_epoch` | Not built. The erased change has the higher epoch, so it still wins. A missing entry also looks exactly like a detach |
| The epochs of the last changes | Not built. Both histories give their first change after the backup the same epoch |
| The etcd term of each change, as a timeline | Not built. Two restores of one backup start the same term, and the record does not have the restart's random id |
| The union of divergent lists | Not built. It can admit two writers |
| **The epoch and a 32-bit digest of the last four lists** | Chosen. A replica refuses a list that does not descend from its own. Older lists fall back to the former rule |

Four suffice because each change is a takeover, and an erased owner is dangerous only while its changes have reached no node. They add about 150 bytes to a record.

## Divergent labels

A node that missed the later change still accepts the erased list, so a rebuild can see two tips. Three more bugs had that shape, and each was a place where an epoch or a version still ordered two histories.

| place | former rule | present rule |
| --- | --- | --- |
| Two tips | A list with a higher epoch that lacks an entry has ended it | Only if the entry precedes their last common ancestor |
| A tip on a replica that is no member | It counts like any other | It is ignored if it diverges from every member's. A successful attach is on a member, and each later member descends from it |
| A rebuilt list | It has no ancestors, and so follows every list | It names the replicas' lists, and replaces another only if that is uncommitted and has ended nothing. One that gives up replicas still has none, since a lost node can return with a later list |
| [Unlisted readers](readers-without-a-takeover.md) | The higher version of the settings wins, and any change of the list | The settings have a chain of the readers' last five changes, which outlasts changes of the list |

| rejected | why |
| --- | --- |
| A clock in the settings' version | Clocks order nothing across a restore |
| The readers in the digest of a list's ancestor | A node that had merely missed a reader would refuse the next list |
| A rebuilt list that replaces only its ancestors | Built. Seed 530060063 of `--attachments`, one of the first 20,000, then needed a second rebuild for a late addition |

If both tips are on members and each has added a writer, the one with the higher epoch stays. Neither can have written, since no generation has its list.

**Open.** A replica with an uncommitted list cannot tell two runs apart. In one, a rebuild is current, and an owner from before it has stored that list after the survey. In the other, the list is current, and a restore has erased the rebuild.
If the list has ended an attachment, the replica refuses, so the first run needs another rebuild. Otherwise it accepts, so the second run loses an attachment that was added to a read-only volume.
Fencing every replica before the survey would exclude the first run, and would stop all running guests until the rebuild has finished.
