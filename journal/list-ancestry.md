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

A node that missed the later change still accepts the erased list. The rebuild then sees two tips and cannot order them. It prefers the unshared one, and keeps no entry that the other may have ended.
That can end an attachment, which is a known issue, and admits nobody.
