# A clone's cursor as a hint

Three bugs had one cause: the cursor was a fact about the write quorum that every replica was trusted to share, and nothing could rebuild it.
A [partly resynced replica](bugs/clone-cursor-ahead-of-resync.md) had it too early, an [absent one](bugs/clone-released-parent-of-absent-replica.md) lost its parent, and a [corrupt header](bugs/clone-lost-header-ended-copy.md) ended the copy.

| option | for | against |
| --- | --- | --- |
| Reset the cursor after every promotion of an incomplete replica | Small | A clone that became flat long ago would need a deleted parent for each hole. The reset must outlast a crash, which needs a format |
| A flag in the record that all replicas have the copy | `flatten --wait` ends while a node is down | Needs format 7, and a controller of 0.2.0 would ignore it. The command would succeed while the deletion is refused |
| Start each owner from the record's cursor | No header at all | A rollback of replicas or of etcd separates the cursor from the blocks |
| A second copy of the header | Simple | Only lowers the odds |
| **Advance the cursor only when every assigned replica has the blocks** | No format, and every reader of a header gains | An owner that starts during an outage repeats reads |
| **Write marks below the cursor too** | Any lower cursor is valid | One more write for some trims. Only a flag can show that no older owner omitted one |

The last two are built, and the others were judged on paper.

I first expected the fifth to suffice for promotions. It leaves two short windows, both for a replica that starts blank: a write of the cursor that is still unacknowledged when its resync begins, and a pull of the header that overtakes the pull of an earlier block.
So a clone with complete marks also discards its cursor after any promotion. The record's unknown progress carries that across a crash, since an owner publishes progress only after it has rewritten the header.

The pages of marks are now freed after the record shows the clone as flat, and the same write of the record removes the flag. An owner that crashes between the two leaves the pages allocated: at most 1/32768 of the parent's size.
