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

## Seeds

With the damage restored, 4 of the first 24,000 seeds of `--profile reverts --snapshots` failed, and 2 of the first 8,000 with `--clones`. Later runs added the others.
The trace did not show a record's snapshots, so three of them stayed unexplained until it did. All have `--snapshots`, and C means `--clones`.

| seed | fault | cause | test |
| --- | --- | --- | --- |
| 13875 reverts, 180066055 witnesses | **product** | An undetected restore of etcd brought back a committed group request, and its abort deleted a listed snapshot. See [the fix](group-snapshots.md#a-restore-of-etcd) | `undetected_restore_between_the_confirmations_of_a_group_keeps_all_its_snapshots` |
| 23238 reverts | **product** | An abandoned import left data past the volume's size. See [the fix](#data-past-the-size) | `growth_after_an_abandoned_import_adds_zeros` |
| 180126292 restores C | oracle | The diff was right. A promoted replica listed the snapshot as damaged, in a write that had the sequence of its creation. The oracle took that for a replay, and learned a block's content from it | `oracle_takes_no_content_of_a_snapshot_from_another_history` |
| 180123467 general C | oracle | An abort deleted a group's snapshot that no record had listed. A promoted replica that lacked this deletion listed it, and the operator then returned to the first history | `oracle_requires_an_aborted_snapshot_only_in_the_history_that_has_listed_it` |
| 304001171 reverts C | oracle | A read-only owner hid a snapshot whose deletion was requested. The request was unanswered, so no command had reported that deletion | `oracle_counts_a_deletion_once_its_request_is_answered` |
| 2778 reverts C | oracle | The last snapshot was deleted, and the directory was lost before the record showed that. Its zero copy equals one that format 2 never wrote, so the snapshot is listed as damaged until its deletion is answered or repeated | `oracle_lets_a_lost_directory_damage_a_snapshot_only_if_its_deletion_has_zeroed_the_copy` |
| 16683 reverts | oracle | Reverts ran between two attempts of one group command. Since e338a709, each attempt is checked from its own start | |
| 430008607 reverts | oracle | A revert saved a block, and its owner crashed before the write. The diff lists that block, like one of a client's failed write | `oracle_lets_a_diff_list_a_block_that_an_interrupted_revert_has_only_saved` |
| 430000765 reverts | oracle | An owner deferred a write during its undo, and the client left unnoticed. That write rightly followed the undo | `oracle_lets_a_deferred_write_follow_the_revert_although_its_client_has_left` |
| 430010735 restores C, 430009419 general C | **product** | A promotion aborted the record's group. After a restore of etcd, that deleted a listed snapshot, whose tentative flag the promoted replica still had. Without one, it deleted a snapshot that an earlier promotion had listed as damaged. A promotion now drops the request, as a rebuild does | `promotion_keeps_a_listed_snapshot_whose_request_a_restore_has_brought_back` |
| 420003758 reverts C | product | A queued trim got the ENOSPC of the trim before it, without an attempt of its own | `trim_does_not_inherit_the_failure_of_an_earlier_trim_of_its_block` |
| 17034 reverts, 380 reverts C | `NoConvergence` | A write waits while map pages have no intact copy. This looks like the documented limit of an unreadable pool, and was not traced further | |

At 6bbc9bbe with only the oracle's corrections, 180126292, 180123467 and 2778 converge, and the product's three seeds still fail. 304001171 fails only at 8f5acf60, whose trace shows the cause.

The first fix of 2778 let the loader drop a listed snapshot whose header is zero. The seed then converged, but only because another change had shifted its random numbers: the new test also passed without the fix.
In the seed, the directory was lost with its page of checksums, which has the headers too, so that rule could not apply. It was removed.

## Data past the size

A larger delta writes past the volume's size, and grows the volume last. The undo found those blocks in the base's maps. It missed them if the base was damaged, and also, silently, if a page of those maps was lost.

| option | why not |
| --- | --- |
| Grow the volume first | A truncated stream would change it for good |
| Each growth zeroes its range | It needs a durable former size, an owner for each resize, and an exception for the import's own growth |
| Refuse growth while a snapshot is damaged | The data would outlast that snapshot's deletion |
| Every owner sweeps once | Each takeover of a volume with snapshots would search, and could trim |
| **Sweep before an intent ends, and while the directory has a damaged snapshot** | Built. It asks a replica for the allocated blocks, and replaces the undo's own trims there |

The sweep follows the replacement of a lost directory. Before it, an absent replica could still bring the directory back, and the import could commit without its trimmed blocks.
The exception is a replacement without any snapshot, after the headers and the record were lost too. The first version missed that (seed 440058622 of `reverts`), and the sweep now precedes it.
A growth before the sweep made those blocks part of the volume, also without any damage, so it is [refused](bugs/growth-exposed-undone-import.md) until then.

## Bulk deletions

- A repeated bulk deletion resolves its remaining names again, so it could delete a successor of the same name. That was reproduced later, and the creation time now spares the successor.
  A rename or a wrong clock defeats that check. The complete fix stores the resolved ids with the request's first write. The command sends ids.
