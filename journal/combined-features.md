# Clones, reverts, groups and rebuilds in combination

These features were written at the same time by separate authors. A model that wrote none of them read them for lost data and wrong answers, so this review is model-labelled.

## Fixed

| symptom | cause | test |
| --- | --- | --- |
| After a loss of etcd, a clone's parent could be deleted, and with it the blocks that the clone lacked | The record of a refused rebuild had no clone state, and its id hid the clone from the survey of the nodes | `clone_whose_rebuild_is_refused_pins_its_parent` |
| After a rebuild, an intact block of a clone's snapshot read as corrupt | Until the members are compared, a read compares all replicas. One that lacked a fill counted as a conflict | `replica_that_has_missed_a_fill_contradicts_no_snapshot_of_an_uncompared_clone` |
| `replica export` saved a half-reverted replica without a warning | It did not read the intent | `interrupted_imports_are_undone` |
| A volume stayed read-only, and listed no snapshots | The owner's read of a corrupt directory waited for a queued repair, which a read-only owner never sends. So the snapshots that blocked the resync could not be named or deleted | `read_only_owner_lists_the_snapshots_while_a_repair_of_the_directory_is_queued` |

The last is seed 6606 of [the first runs of reverts](reverts-and-backups.md#what-the-tests-found). It needs no revert.
The first guess was that the read waited for the outdated replica. A line of output in `defer_read` showed the repair instead.

The first test at first stopped one node of the clone. An absent node makes the rebuild refuse every volume, so it now wipes two.

## Open

With the damage restored, 4 of the first 24,000 seeds of `--profile reverts --snapshots` failed, and 2 of the first 8,000 with `--clones`. No check of the oracle was changed.

| seed | check | cause |
| --- | --- | --- |
| 13875 | `WrongSnapshot` | **Product.** An undetected restore of etcd reverts a group's commit before its confirmation, and the owner deletes that snapshot. See `undetected_restore_between_the_confirmations_of_a_group_keeps_all_its_snapshots` |
| 16683 | `WrongSnapshot` | Oracle. Reverts and an import ran between two attempts of one group command, so its snapshot has older stamps. The oracle expects that only of single snapshots |
| 23238 | `StaleReplicaUsed` | An operator abandoned an import that had written past the volume's end, and the oracle still tracks those sectors. Such data stays in the image, so a later growth could expose it in place of zeros |
| 2778, with `--clones` | `WrongSnapshot` | The last snapshot was deleted, and the directory was lost before the record showed that. The empty copy counts as never written, so the deleted snapshot is listed as damaged |
| 17034, and 380 with `--clones` | `NoConvergence` | A write waits while map pages have no intact copy. This looks like the documented limit of an unreadable pool, and was not traced further |

Two more follow from the code:

- A group command succeeds after 15 s even if an owner has not confirmed its snapshot. The window of seed 13875 then outlasts the command.
- A repeated bulk deletion resolves its remaining names again, so it could delete a successor of the same name. That was reproduced later, and the creation time now spares the successor.
  A rename or a wrong clock defeats that check. The complete fix stores the resolved ids with the request's first write. The command sends ids.
