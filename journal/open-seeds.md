# Failing seeds of the simulator

[Open](#open) is the present state. The later sections are the history, oldest first, and "open" there means at the commit that they name. All causes are model-labelled.

## Open

No known seed loses an acknowledged write. This late write and these waits, errors and wrong states remain, and most have an expected failure.

| case | seeds, at their commits | test |
| --- | --- | --- |
| **`StaleRead`:** etcd is restored, the only member from which a read-only owner has served is wiped, and the rebuild adopts an abandoned write. [No reachable byte shows that read](final-position.md#a-rebuild) | 1000958000445 `witnesses --clones` and `queues --snapshots --clones`, 1000959000094 `--snapshots`, near 5bf58777 | `rebuild_keeps_the_position_that_a_lost_member_has_served` |
| A block that an unfinished clone's parent has lost cannot be overwritten while the clone has a snapshot. The modelled operator deletes the snapshots, as status advises | 180122884, 180152419 | `lost_block_of_an_unfinished_clone_with_a_snapshot_is_overwritten` |
| A waived replica [is quarantined](recorded-forks.md#open) for a write that an earlier takeover has shown to be unacknowledged | 1000959000110 `power-cut --clones`, near 5bf58777; 744000275 `power-cut`, at 97d933e6 | none |
| A read-only takeover was released when the only member at its final position was wiped. That release was removed since, and the case now waits for a promotion. The seed had moved by then, so it does not confirm that | 240 `stale-metadata`, with the nodes' queues, at a commit that did not land | none |
| After a rebuild, a volume stays unavailable and status names no machine. These seeds no longer reproduce. A fresh one, 957000095 `space --snapshots --clones` shortly before e702913a, had lost one member while the other was in its resync, which needs the promotion that the modelled operator now makes | 412 and 170 `witnesses` with other timings, 911220 `disk-faults` near 14396ce2 | none |
| `LostWrite`, a fault of the oracle: one member of the head is wiped and the other rolled back, and a rebuild returns to the parent. The head had stored only unacknowledged writes, and the check of the lineage accepts only one without any | 910000005 `slow-targets --clones`, before e5377a7c | none; the oracle is not corrected |
| `LostWrite`, by its trace a fault of the oracle: a sole member is rolled back past a revert, and an older replica counts as a copy of that revert because it has the same content | 962003851 `reverts --snapshots --clones`, at e702913a | none; the oracle is not corrected |
| `StaleReplicaUsed`, probably a fault of the oracle: an owner that had acquired the volume before a restart of etcd confirms the record with its promoted member alone, while fewer than `min_write_replicas` nodes are silent | 959000149 `witnesses --snapshots`, at e702913a | none |
| `FalseQuarantine` of a resync's target with an unacknowledged write. In the first two it was unassigned, which drops the origin of its stream. The others are not traced | 1000976000517 `queues` at e779cb8e; 1000962000168 `space --snapshots` shortly before e702913a; 1000964000058 `witnesses --snapshots` at e702913a; 1000965000291 `space --snapshots` and 960000275 `power-cut --snapshots` at bc7ec5fd | none |
| After a restart of etcd during a generation change, the failure of the replicas with the last write stops the volume | 90503917, 90951657, 94512606 | [three scenarios](bugs/gap-during-generation-change.md) |
| A write that a snapshot must save waits for an absent replica or a former disk | 90456119, 180037592, 514004983 | `overwrite_of_a_lost_block_needs_no_absent_replica`, `final_write_needs_no_former_disk` |
| A restore of etcd erases a rebuild, whose owner then reaches the replicas after a `volume attach`. A rebuilt list has no [ancestors](list-ancestry.md), so they accept it, and the next rebuild ends that attachment | 530072720 `--attachments` | `list_of_an_erased_rebuild_does_not_end_a_later_attachment` |

Five `power-cut` seeds still waited after `cluster recover` on development builds between dced0a86 and e779cb8e, and are not traced: 952000265 and 956000440 (a volume without a head, with `min_write_replicas` 3), 952000143 and 960000160 (`majority`), and 1000962000099.

A revert can wait while the pool and a map page are lost on every member, and a replica that has the page is behind (1000957000216, partly traced).

## Root causes of six failing seeds

The restore faults below were fixed later, by [three rules](restore-rules.md).

These are the [open failures](simulating-last-copies.md#open-failures) other than `NoConvergence`. All six reproduce with the simulator of that run, at about
commit `dbac4f4`. No check of the oracle was changed.

| seed | check | cause | state |
| --- | --- | --- | --- |
| 3432812 | `MissingSpace` | disk model: truncation kept preallocated pages | fixed |
| 3306286 | `MissingSpace` | documented limit that the oracle did not recognize | [fixed](strict-oracle.md) |
| 3567352 | `LostWrite` | **product: a displaced owner commits on a restored record** | open |
| 3962147 | `UnpreparedCommit` | the same | open |
| 3704984 | `SilentDiscard` | a rebuild reverts a forced promotion, and the oracle keeps the forced head | open |
| 3875397 | `SilentDiscard` | product: the limit for unfinished resyncs, beyond its documented 20 ms | fixed |

### 3432812: truncation kept preallocated pages

Node b deletes a replica with 1.1 MB of preallocated blocks, another program takes all free space, and b starts a new replica of the volume. A power loss
reverts the unsynced unlink, so the simulated disk holds more than its size. The checkpoint truncates the old image, which frees that space on a real file
system. `SimulatedDisk::set_length` kept the preallocation, so releasing the whole reserve of 1 MiB left 0 bytes available.

**Fix.** Truncation clears the preallocation; `truncation_frees_the_preallocated_pages_of_a_simulated_file` tests it. With the fix the seed's trace is
identical up to the former failure, and converges. The model can still exceed its size after a reverted unlink. A journaling file system reuses
blocks only after their release is durable, so `cut_power` should also reduce `foreign_bytes` by the excess.

### 3306286: another program takes the released reserve

A checkpoint needs 2,207,744 bytes for one allocating zero write, and shrinks the reserve from 3,355,648 to 1,082,368 bytes. Before the retry, less than
0.2 ms later, `SetAvailableBytes` lowers the free space from 3,176,607 to 892,732 bytes. The remaining reserve raises it only to 1,975,100.
The ledger's charge was sufficient, and the write stays in the log. This is the first limit in [space.md](../docs/internals/space.md#limits).

**Fix needed.** `SetAvailableBytes` should set `has_lost_reserve`, but only if it lowers the free space between a release and the retry of that step.
The product could also split an allocating zero write into small steps, so that one such race costs one step's release.

### 3567352 and 3962147: a displaced owner commits on a restored record

1. An owner prepares a generation, is partitioned from etcd, and retries the commit.
2. A successor acquires the record. The first owner's swap can no longer match, and the protocol relies on that being permanent.
3. etcd is restored to the value that the swap expects, and the next retry succeeds.

`replace_entry` compares only the volume's record, and `confirm_record` guards proofs, not the commits of a running owner. Neither a bumped
revision nor the detection of the restore stops the swap: both restores were detected, and one was bumped.

In 3567352, epoch 4 commits `4c88959c [b]` beside epoch 5's `c3f9facd [d]`. The rebuild correctly selects the latter. The two dropped writes were
never acknowledged, because a late watch event had closed their owner. In 3962147, epoch 1 commits `1774ae64` after epoch 2's resync has removed
that prepared entry from node b.

The following scenario, for `metadata_scenarios.rs`, fails with `LostWrite`: the committed head lacks a write that the successor acknowledged.
It uses `min_write_replicas = 1`. The successor and all nodes keep running, so no limit in promises.md covers it.
The oracle ends the run at the commit, so an acknowledgement by the displaced owner was not observed.

```rust
#[test]
fn displaced_owner_acknowledges_no_write_after_a_restore() {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(BLOCKS[0]);
    script.run_for(20 * SECOND);
    let (old_host, backup) = (script.host, script.simulation.cluster.read_record(0));
    script.cut_off_host(old_host, &[Process::Metadata, Process::Node(A), Process::Node(C)]);
    let id = script.submit_write(BLOCKS[1]);
    script.run_for(5 * SECOND);
    script.hold_messages(move |channel, _| {
        channel == mirrorvol_sim::cluster::Channel::Watch(old_host)
    });
    for host in (0..3).filter(|&host| host != old_host) {
        script.cut_off_host(host, &[Process::Node(B)]);
    }
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.simulation.cluster.restore_record(0, backup);
    script.reconnect_host(old_host, &[Process::Metadata]);
    assert!(!script.wait_for_acknowledgement(id));
}
```

**Fix needed.** It spans the metadata client, the owner's driver, the coordinator and the simulator's etcd, and was not attempted.

- An owner's swap must also compare, in the same transaction, that the cluster is not marked as outdated. That covers a restore once it is detected.
- Before detection, the swap's outcome must carry etcd's term. If a gap lies between `confirmed_term` and that term, the owner must not activate the
  generation or acknowledge its writes until `confirm_record` succeeds on new answers from the nodes. Watch events and reads that show the commit need the same rule.

Reading the record before each retry is no fix, since the restored record equals the expected one.

### 3704984: a rebuild reverts a forced promotion

The operator promotes b, which commits `1474b1b0 [b]` and quarantines a. The volume stays read-only. etcd is restored to a record that does not assign b,
and b is down during the rebuild, which selects the earlier head `780348b1 [ace]`. The simulator treats a record with a formerly committed head as outdated,
so the oracle keeps `1474b1b0`. It then reports the ordinary resync of e, at sequence 16, from c, at sequence 21 of the same generation.
No acknowledged write is discarded, but the operator's promotion is reverted without notice.

**Fix needed.** The rebuild had evidence: a holds the selected head and is quarantined. `check_absent_nodes` should then refuse while any node is absent and not
named as lost. A rule that counts absent nodes against `min_write_replicas` misses this seed, because a forced generation has one member.

### 3875397: the last copy is on a damaged resync target

Node c is damaged and resyncing when it logs the streamed write 37, which the members a and d acknowledge. The owner crashes, and both members roll back
to sequence 36. The next owner resyncs c, which overwrites the last copy of write 37. No `Advance` had told c of the acknowledgement.
This was the unfinished resync in the first limit of [promises.md](../docs/internals/fault-model.md#limits), but that limit stated 20 ms, and c and the owner both ran for about 100 ms after the write.

**Fix.** A target retains every streamed write past `stream_acked_sequence`, and now saves those past an unproven fork, as a member does. So it needs no `Advance`.
A quarantine was rejected, because every full power loss during a resync would cause one. `check_discarded_writes` no longer excuses an unfinished resync.
This seed saves its write, and seeds 0 to 3,999 pass.

### Wrong guesses

- Both `MissingSpace` seeds looked like charges that were too small. Logging each resize of the reserve and each `NoSpace` showed that neither was.

## A million seeds with the narrowed oracle

A model-labelled review found that the fall to 13 failures came partly from exemptions that were too wide. With those narrowed, and with the new
check of deletions, seeds 4,000,000 to 4,999,999 at `e36010a` had **190 failures**. 977,513 converged, 15,186 reached a documented limit and 7,111 lost
every replica. None of the failures has been traced, so each may be a fault of the product or of the oracle.

| check | failures | first seeds |
| --- | --- | --- |
| `LastCopyRemoved` | 72 | 4007703, 4011050, 4022645, 4034953, 4055187, 4071544, 4106635, 4112475 |
| `StaleReplicaUsed` | 66 | 4002812, 4023062, 4030454, 4053611, 4059361, 4097512, 4111719, 4127893 |
| `NoConvergence` | 40 | 4014695, 4040106, 4083052, 4121135, 4185104, 4187350, 4210927, 4215841 |
| `LostWrite` | 5 | 4014846, 4017158, 4225324, 4739176, 4934228 |
| `LostDurableState` | 5 | 4150637, 4406625, 4556717, 4611418, 4993520 |
| `Unavailable` | 1 | 4208947 |
| `UnpreparedCommit` | 1 | 4475834 |

At that commit, 9 of the first 15,000 seeds of `--snapshots` fail too: 4136, 4195, 5054, 6437 (`LostWrite`), 8072, 10386, 10429, 10444 and 10800.
50,000 seeds of `--attachments` and the five searches of the manual pass. Seed 3875397 above is fixed: a resync target now saves its streamed writes.

## Four large runs with the strict oracle

Each run used new seeds. The last three had 1,000,000 `general` seeds, and about 200,000 for `--snapshots`, `--attachments` and each focused profile, and 50,000 for
each of those profiles with snapshots. One machine of 50 or 100 did not finish its last modes in each.

| commit | seeds | failures |
| --- | --- | --- |
| e2f5c54 | 648,000 | 151 |
| 5065dd7 | 2.4 million | 53 |
| 58f2cf2 | 2.4 million | 31 |
| cfe7cc3 | 2.4 million | 14 |

Every run found product faults that the one before had missed, so a clean batch of a few thousand seeds says little.

### The failures at cfe7cc3

They reproduce at that commit. S means `--snapshots`. The causes are model-labelled readings of the traces, and no proposed fix has been built, except the first.

| seed | check | fault | cause, and proposed fix |
| --- | --- | --- | --- |
| 20045672 general S | `WrongSnapshot` | product | An undetected restore removed `snapshot_area`, and writes queued meanwhile skipped their copy. Hold writes until the owner has committed the head. That has no scenario yet, and a record that never regains its area was not examined |
| 20840770 general | `StaleReplicaUsed` | product | A release without a drain reports a lagging majority member as in sync. `is_left_behind` must apply to every release |
| 20142033 disk-faults | `Unavailable` | product | A partial write's fetch waits for a paused, ejected replica, and later writes queue behind it. Let them pass, or end the wait |
| 20033685 disk-faults S | `NoConvergence` | product | The restorer reads one source, whose map page is corrupt, and starts no repair, so it plans for ever and blocks the resync |
| 20160164 space | `MissingSpace` | untraced | Probably retained writes in the checkpoint slots, whose reserve is capped at 5% of the file system |
| 20034867 restores S | `LostWrite` | oracle | A restore erased a promotion that never activated. No write is lost, but the promotion reverts without notice |
| 20071669 restores | `SilentDiscard` | oracle | It compares epochs across a restore |
| 20038446 majority | `UnexpectedError` | oracle | It counts a late `Opened` of the previous owner's session |
| 20000223 restores | `UnexpectedError` | oracle | A refused rebuild's delayed fence makes the owner mark the record, which then needs another rebuild |
| 20001451 majority S | `ContentMismatch` | oracle | A lost block is zero on one member and unreadable on the others |
| 20165251 general | `LostDurableState` | oracle | A restored image's stamp exceeds the watermark, which damages every replica of the node |
| 20033566, 20034799 disk-faults S | `LostDurableState` | oracle | A fault hit the image's former trailer during its growth |
| 20176193 majority | `UnrecoveredBlock` | oracle | A rolled-back member that left without `Ejected` still counts as a follower |

A later batch of 24,000 seeds at dba44a0 found one more, which fails at cfe7cc3 too: 30002246 (general S) ends in `NoConvergence`, with one member damaged at a
higher position and the other unproven. Its cause is not traced.

## Runs around the rework of the write path

Each used the seeds from 20,000,000 on: 1,000,000 `general`, 200,000 of each other mode, and 50,000 of each focused profile with snapshots.

| commit | failures | causes |
| --- | --- | --- |
| 79c6086 | 16 | Ten followed from the new rules for promotions after a restore. One snapshot returned a later write, because a deletion missed a replaced map page |
| f4b3cc4; two of 50 machines did not finish | 14 | No `general` seed. 13 came from a refusal of anonymous TCP clients, which is removed, and one from a new check |
| 24a8faf, after the rework | 12 | Eight in the product and four in the simulator. One lost acknowledged writes: a rebuild did not check the parent of a prepared head |

All of those, and the table at cfe7cc3 above, have fixes or corrected checks. At 5c63025 the planted bugs' runner reported on 255 bugs, and one survived; its scenario now catches it. At 17b6f96 it caught the 200 that it reached, and the rest were not collected.

### The failures at 058cbd2

Both reproduce at 4ff214f. After a restart of etcd during a generation change, the confirmation stored `min_takeover_position`, and the only replica that had reached it then failed.
That refusal is a [documented limit](../docs/internals/fault-model.md#limits), which the liveness checks do not model. They were left strict, so such a seed still fails.

| arguments of `trace` | check | the only replica at that position |
| --- | --- | --- |
| `20217707 --disruptions 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,22` | `Unavailable` | is cut off, and the volume rightly waits |
| `20008435 --profile space --disruptions 0,1,2,3,5,7` | `NoConvergence` | is removed, and the volume needs a promotion too. Open: `removal_of_the_only_member_of_the_erased_generation_ends_the_wait` |

### Faults that were known by reading

| fault | state |
| --- | --- |
| Old data after two restores | Reproduced and [fixed](bugs/old-data-after-two-restores.md) |
| `snapshot delete` reports success while the snapshot remains | [Fixed](bugs/deletion-after-rebuild.md) |
| A snapshot loses a block that only an outdated replica holds | The guest's overwrite [now waits](bugs/overwrite-of-lost-blocks.md). If the replica was unassigned during that write, [its resync waits](bugs/lost-entry-during-resync.md) |
| The dependency check's common sequence is not limited to the stream's start | Not reproduced. By reading it is harmless: the stream repeats every write after its start |
| Under `majority`, a departure may not reach back to its replica | Open: `replica_that_left_under_a_majority_keeps_its_unchanged_blocks` |
| A prepared entry two generations before the head, a rollback and an uncommitted promotion cause a needless quarantine | Open: `uncommitted_promotion_keeps_an_older_prepared_ancestor_of_the_head` |

## The failures at the release 6563faf

All 16 reproduce there, and the causes are model-labelled. For each of the first five rows, the fix was reverted and the scenario failed.
The first three causes were also confirmed at 6563faf: with only that rule changed, their five seeds converge.

| seeds | fault | cause | scenario |
| --- | --- | --- | --- |
| 71029154 disk-faults | product | A restore reverted a resize, the running owner adopted the smaller size, and a replacement was copied without the last blocks | `replacement_gets_the_blocks_of_a_resize_that_a_restore_has_reverted` |
| 71027939 majority, 20840770 | product | A release without a drain reported a lagging member as in sync | `member_that_lags_at_a_release_after_a_gap_is_not_reported_in_sync` |
| 71016224, 20142033 disk-faults | product | A partial write waited for a paused member without a limit | `partial_write_that_needs_a_paused_member_does_not_block_later_writes` |
| 30002246 S | product | A resync cleared a late member's writes before they were loaded | `late_damaged_member_supplies_its_writes_before_its_resync_after_a_gap` |
| 20000223 restores | product | Each refused rebuild raised its fence | `delayed_fence_of_a_refused_rebuild_does_not_displace_a_later_owner` |
| 71019435 disk-faults S | simulator | Resyncs and two volumes' scrubs shared the fixed 2 MiB/s past the deadline. With 60 s the seed converges | None, since a script has one volume |
| 20033685 disk-faults S | product | The restorer read only one source | `corrupt_page_of_one_source_delays_no_resync` |
| 20034867 restores S | both | A restore erased a promotion that had reported success before its activation | `restore_reverts_only_a_promotion_that_was_never_activated` |
| 20160164 space | simulator | Another program took released space during a power loss | `power_loss_can_free_released_space_for_another_program` |
| 20071669 restores | simulator | It compared epochs across a restore | `erased_owner_may_resync_within_its_own_history` |
| 20038446 majority | simulator | It counted a reply of an earlier session | `answer_in_an_earlier_session_confirms_no_record` |
| 20165251 | simulator | A restored image's stamp rightly damaged every replica | `restored_image_from_an_abandoned_checkpoint_damages_every_replica` |
| 20034799 disk-faults S | simulator | A fault hit the former trailer of a growing image | `reverted_trailer_of_a_growing_image_damages_the_replica` |
| 20001451 majority S | simulator | The last recovery zeroed a lost block, which was its right content | None. The run scrubs again |

## New seeds with the narrowed exemption

| seed | fault | cause | scenario |
| --- | --- | --- | --- |
| 82002953 restores | simulator | It took a partial copy of a lost head for an intact replica | `partial_copy_of_a_lost_head_is_no_intact_replica` |
| 82005034 S | simulator | It compared two snapshot lists across a restore, and inferred a deletion | `restore_of_a_list_without_a_snapshot_confirms_no_deletion` |
| 82009183 `--attachments` | simulator | A gateway that was cut off closes a writer that was fenced and unfenced meanwhile. The check knew only the newest record | `writer_that_was_fenced_and_unfenced_during_an_outage_is_disconnected` |
| 83005231 space | product | With `min_write_replicas` 1, a replacement became the only member. After a restore it was down, and the others confirmed the old record before a witness counter arrived | [Fixed](bugs/restore-hidden-by-absent-node.md) |
| 561 restores S | product | A promoted replica had the snapshot directory without its copy. After a loss of etcd, that counted as [possible damage from format 2](bugs/format-2-damage-after-rebuild.md). Fixed | |
| 502005 restores S | product | An intact snapshot was listed as damaged, after the promotion of a lagging replica and a fault in its directory | [Fixed](bugs/snapshot-of-replaced-history-listed.md) |
| 83004245 S, and with S 83002347 restores, 83003456 space, 83004896 disk-faults | product | A write waited for each blocking snapshot in turn, because the status named one at a time | Fixed, and the deadline is no longer extended |
| 84001900 | simulator | A hung disk delayed the former owner's probe read, and the check attributed its answer to the owner of the new fence | `late_read_reply_belongs_to_the_owner_of_its_session` |

Seeds from 83,000,000 on ran at b1edb37: 5 of 180,000 failed, in all eleven modes.

## Seeds from 90,000,000 on

`--attachments` had about as many seeds as `general`, and each other mode a tenth of that.

| commit | seeds | of them `general` | failures |
| --- | --- | --- | --- |
| d84a2d7 | 292,320 | 100,800 | 4 |
| b1826d2 | 306,240 | 105,600 | 9 |
| 84cf177 | 348,000 | 120,000 | 8 |
| 91afc3e | 278,400 | 96,000 | 6 |
| 9a7fa2a | 612,480 | 211,200 | 36 |
| afc57a4 | 932,640 | 321,600 | 8 |
| addd751 | 793,440 | 273,600 | 25 |
| 74dce54 | 208,800 | 72,000 | 9 |
| d9b1db7 | 296,960 | 102,400 | 7 |
| 40f9b95 | 301,600 | 104,000 | 10 |
| 0473c5f | 64,960 | 22,400 | 6 |
| 794e389 | 194,880 | 67,200 | 5 |
| 8b4e4e1 | 69,600 | 24,000 | 0 |
| 5ef724c | 97,440 | 33,600 | 1 |
| 88c10b4 | 69,600 | 24,000 | 1 |
| 71b547a | 69,600 | 24,000 | 1 |
| ec0c13e | 125,280 | 43,200 | 1 |
| b9f46fc | 180,960 | 62,400 | 6 |
| d0870a3 | 167,040 | 57,600 | 4 |
| 95b1625 | 69,600 | 24,000 | 3 |
| c3b4e07 | 83,520 | 28,800 | 1 |
| 9c6bedc | 125,280 | 43,200 | 5 |

From 794e389 on, these runs had a wider modelled operator, which hid the writes that fail for a former disk: about 1 in 4,000 seeds with snapshots. [988c188 undid that](checked-test-changes.md#fifth-check).

The causes are model-labelled. Each seed reproduces at the commit that its row names.

| seeds | commit | fault | cause | scenario or fix |
| --- | --- | --- | --- | --- |
| 94934527 restores, 94934662 restores | 95b1625 | simulator | `UnexpectedError`. By one unchecked trace each, a restored record names a former owner, which closes because it lacks the saved floor of an erased generation. That is correct, and the oracle accepted it only after a reset. It now also does if the owner is below a floor of a descendant that a restore has erased | `oracle_explains_a_missing_saved_floor_after_a_restore` |
| 94867576 majority | d0870a3 | product, [fixed](bugs/lost-node-hid-rollback.md) | `LostWrite`. Of the two members with the last writes, one is rolled back and one wiped, and etcd is lost. No copy survives. By one unchecked trace, `--lost-node` gives up the gateway's saved floor, which the oracle still requires | `generation_starts_at_the_saved_floor_after_a_rebuild_with_a_lost_node` |
| 94824404 disk-faults S | b9f46fc | [fixed](bugs/repair-missed-joining-member.md) | `WrongSnapshot`, also at 0473c5f. By one unchecked trace, the only member's block is corrupt while the commit of a second member is in transit. That member repairs it, but the record lists it as lost for the snapshot | `snapshot_lists_no_loss_of_a_block_that_a_joining_member_holds` |
| 94824112 | b9f46fc | open | `ContentMismatch`, also at 0473c5f. By one unchecked trace, the final check cuts the power before a member of a majority has synced `FinishResync`. That replica is still marked as resyncing | `open_seeds.rs` |
| 94972848 disk-faults | c3b4e07 | open | `ContentMismatch`. After the final power loss, a node whose checkpoint writes were misdirected recovers from its older checkpoint, and one block is unreadable there. The other members hold it. The cause is not traced further | `open_seeds.rs` |
| 94786029 space S | ec0c13e | open | Read-only with one faulty node, after every replica's snapshot directory was corrupted. The third replica is not resynced within 15 s, in which the operator deletes two snapshots in turn. Not traced further | None. The seed passes at 2e5c876, without a known fix |
| 94582619; 94705703; 94800794; 94882592; 313000485 S | 794e389; 88c10b4; b9f46fc; d0870a3; 389c2b0 | open | Unavailable. By one unchecked trace each, etcd restarts while an entry is prepared, and then each replica with the last write fails | [The refusal](bugs/gap-during-generation-change.md) |
| 94675053 `--attachments`, and others | 5ef724c | open | A writer gets a read-only export. In three of four seeds that were read, `volume attach` directly precedes that | [The preemption](bugs/reader-preempts-suspended-process.md) |
| 94745806; 94797151; 94899536 | 71b547a; b9f46fc; d0870a3 | product | A new volume was reported as unavailable while its replicas awaited verification | [Fixed](bugs/new-volume-reported-unavailable.md) |
| 94594031 restores S | 794e389 | product | `--lost-node` selected a quarantined history | [Fixed](bugs/kept-history-was-quarantined.md) |
| 94416446 disk-faults S | d9b1db7 | simulator | `LostWrite`. The promoting owner's answers predate its generation, so the oracle reset to sequence 0. It now takes at least the head's `start_sequence`, which narrows the exemption. Two models read the trace independently | `rollback_of_a_promoted_replica_excuses_no_write_before_the_promotion` |
| 94536083 restores S | 0473c5f | open | `LostWrite`. A restore erases a promotion that has acknowledged no write, and the former owner commits before etcd is marked as outdated. Two models read the trace independently | `former_owner_commits_no_generation_after_a_restore_has_erased_a_promotion` |
| 94536094 restores S | 0473c5f | open | `LostWrite`, also at addd751. By one unchecked trace, a promoted replica is rolled back and etcd lost, and the oracle counts a copy that an earlier promotion gave up | `generation_starts_with_every_acknowledged_write_after_the_loss_of_a_second_promotion` |
| 94512606 disk-faults | 0473c5f | open | Unavailable. The only holder of `min_takeover_position` was wiped, as in [this limit](bugs/gap-during-generation-change.md). Two models read the trace independently | `takeover_needs_no_former_disk_after_a_gap_during_a_generation_change` |
| 94401344 | d9b1db7 | product, [fixed](bugs/generation-omitted-unverified-member.md) | A generation omitted a member that awaited verification | `generation_does_not_omit_a_member_that_awaits_verification` |
| 90589572 | 9a7fa2a | product, [fixed](bugs/erased-owner-replaced-entry.md) | An owner that a restore had erased had the higher epoch. It replaced a prepared entry on every member while that entry's commit was in transit, so no replica holds the head. That head acknowledged no write | `owner_that_a_restore_has_erased_replaces_no_entry_whose_commit_is_in_transit` |
| 90566608 restores | 9a7fa2a | product, [fixed](bugs/rebuild-could-not-select-promotion.md) | Two promotions diverge, and the restored record names a third head that no replica holds. Giving that up needs `--lost-node` for the last promoted replica, so the rebuild can only select the other history | `rebuild_can_select_a_promotion_of_a_member_of_the_erased_head` |
| 90686697 disk-faults S | afc57a4 | product | Two members of a majority left in turn, and a resynced source had no departure for the first | [Fixed](bugs/member-lag-not-adopted.md) |
| 90700971 disk-faults S | afc57a4 | product | A read failed on two corrupt members without waiting for the third, which lagged | [Fixed](bugs/read-skipped-joining-member.md) |
| 90672157 restores | afc57a4 | simulator | The only member of a promotion was wiped. The reset acknowledged two writes that only non-members had stored | [Corrected](checked-test-changes.md#third-check) |
| 90657933 space S | afc57a4 | open: its [exemption was undone](checked-test-changes.md#undone) | The operator did not remove the former disk that `min_takeover_position` awaits. A new `Space` reply changed the run, so a scenario replaces the seed | `takeover_needs_no_former_disk_after_a_gap_during_a_generation_change` |
| 90211462 restores, 90298037 | 84cf177 | product | As 83005231, with a rolled-back second member | [Fixed](bugs/restore-hidden-by-absent-node.md) |
| 90360180 space S | 91afc3e | product | A third replica's request for the bitmap overtook an activation, so it adopted no departure | Fixed in `get_source_bitmap` |
| 90182712 restores S | b1826d2 | product | A directory without its copy counted as format 2 | [Fixed](bugs/creation-in-empty-directory.md) |
| 90285162 | 84cf177 | product | A partial write failed for a read error that had ended | [Fixed](bugs/partial-write-after-read-error.md) |
| 90288094 restores, and others | 84cf177 | product | The controller lost its backoff | [Fixed](bugs/resync-origin-reset-backoff.md) |
| 90556714, and others | 9a7fa2a | product | A report outlasted its quarantine | [Fixed](bugs/resolve-during-release.md) |
| 90057953 S, and six others | d84a2d7 | product | As 83004245 | Fixed |
| 73280 and 164513 `--attachments` | d84a2d7 | simulator | A fence closes a process's read-only connection too | `fence_of_an_unrecorded_writer_closes_its_read_only_connection` |
| 90003044 | d84a2d7 | simulator | The operator did not promote although the last member was below the floor | `rebuilt_head_whose_last_member_is_below_the_floor_needs_a_promotion` |
| 90283550 majority | 84cf177 | simulator | A lagging member counted as a copy | `lagging_member_is_no_copy_of_a_block_that_the_others_have_lost` |
| 90539128, 90540388 | 9a7fa2a | product | A read did not wait for an added member whose commit was in transit | [Fixed](bugs/read-skipped-joining-member.md) |
| 90355227 restores; 90485015 restores | 91afc3e; 9a7fa2a | simulator | Two checks used the head and the epoch that the operator had given up | `rebuilt_head_may_replace_a_promotion_whose_member_was_given_up` |
| 90397216 | 91afc3e | simulator | A restart made a removed node count as intact | `removed_node_that_restarts_holds_no_intact_copy` |
| 90570706, 90475605 S | 9a7fa2a | simulator | An old image returned an earlier write of a discarded history | `old_image_may_return_an_overwritten_write_of_a_discarded_history` |
| 90503917, as 20217707 | 9a7fa2a | open: its [exemption was undone](checked-test-changes.md#undone) | The service check did not model `min_takeover_position` | `one_faulty_node_stops_no_volume_after_a_gap_during_a_generation_change` |
| 90427617 majority S, and others | 9a7fa2a | simulator | A gateway rightly refused a loss that the oracle had excused, and the operator did not promote | [The refusal](rollback-of-every-copy.md) |
| 90456119 space S, and others | 9a7fa2a | open: its [exemption was undone](checked-test-changes.md#undone) | A write rightly waited for a former disk, which the operator removed only after a timeout that the check does not await | `final_write_needs_no_former_disk` |
| 90907385 disk-faults | afc57a4 | product | The fifth departure evicted the first | [Fixed](bugs/departure-evicted-by-count.md) |
| 90855785 | afc57a4 | product | The probe of a corrupt block kept a node `slow` | [Fixed](bugs/probe-of-corrupt-block.md) |
| 90951657 | afc57a4 | open | As 90503917, after an uncommitted promotion | [The refusal](bugs/gap-during-generation-change.md) |
| 94076998 disk-faults S | addd751 | product | A reply that waited for a commit followed the start of a resync | [Fixed](bugs/read-reply-after-resync-start.md) |
| 90941126 disk-faults S; 200005483 restores S | addd751 | simulator | A creation that the directory's copy completed; a reset beside a lagging replica | [Corrected](checked-test-changes.md#third-check) |

### Narrowed checks

| check | it accepted | it now requires |
| --- | --- | --- |
| A lost block | Any two faults of the run | Unrepaired faults on all intact members at one time. That found 90285162 |
| A rollback under `majority` | Damaged members' answers | Two answers, and an undamaged one from each retained member |
| The operator | The removal of a member that kept its disk | The promotion of a sole survivor |

[More were narrowed later](checked-test-changes.md#third-check).

### Planted bugs

At d84a2d7, 14 of 288 survived. Mostly, a later rule had begun to refuse the bug's scenario first. Thirteen now have a scenario that reaches their rule.
The rule of `surplus-removed-from-unconfirmed-record` is implemented twice, so its patch now removes both.

At 5cf7c0d, 3 of 308 survived. Each was caught in a run of its own after these changes:

| bug | change |
| --- | --- |
| `two-replicas-confirm-any-record` | A new scenario |
| `prepared-parent-of-head-stays-unsettled` | The volume converges without that rule, so its scenario now checks the activation itself |
| `replaced-page-is-not-merged` | The directory writes for a loss intent restart the merge, so its patch now removes both rules. A restoration writes no loss intent, and no scenario covers the first rule for it |

### Seeds from 95000000 on

These failures are not traced. `96004267 --profile restores` fails with `LostWrite` at 32becc8.

| commit | seeds | failures |
| --- | --- | --- |
| a19b611 | 2,850,000 | 122 |
| 073eba0 | 348,000 | 17 |

| signature | count | first seed |
| --- | --- | --- |
| `UnexpectedError: host _ closed: _` | 30 | `95005722 --profile general` |
| `NoConvergence: _ ended with _` | 82 | `95027152 --profile disk-faults --snapshots` |
| `Unavailable: guest _ was a writer, and got a read-only export` | 15 | `95041800 --attachments` |
| `NoConvergence: the volume is unavailable` | 6 | `95226392 --profile general` |
| `Unavailable: the working nodes serve no write or no read: _` | 1 | `95548439 --profile space --snapshots` |
| `UnexpectedError: _ failed: _` | 1 | `95623309 --profile general` |
| `LostWrite: generation _ starts with _ in _` | 2 | `95669172 --profile majority` |
| `ContentMismatch: node _ at _ _ is _ not _` | 1 | `95830876 --profile general` |
| `MissingSpace: node _ has no space to apply the writes in its log` | 1 | `96756492 --profile restores` |

`open_seeds.rs` pins 95830876, 96004267, 96756492 and 97155093, which fail at 073eba0. Seed 95669172 passes there, without a known fix.

### Seeds from 130000000 on

The causes are model-labelled. The seeds that the section above pins pass now, and `open_seeds.rs` is gone. `promotion_scenarios.rs` has the product's bugs among them.
529,000 seeds from 130000000 on ran while the protocol changed, and 509,000 from 131000000 on ran afterwards. Each seed reproduces near the commit that its row names.

| seeds | commit | check | cause | state |
| --- | --- | --- | --- | --- |
| 130103104 restores, and five more | ae178351 | `NoConvergence` | The model still returned a deleted volume's record under a reused name | model fixed |
| 130114903 restores S | ae178351 | `WrongSnapshot` | The oracle knew only the first sender of a creating write that a successor had replayed | oracle fixed |
| 130210609 restores | 2b225ab3 | `UnexpectedError` | An owner without a generation closed on a saved floor, correctly | oracle fixed |
| 130214079 majority | 2b225ab3 | `LostWrite` | The oracle took a floor for a trace after a later generation's had replaced it. Every member was lost | oracle fixed |
| 130207379 disk-faults S | 2b225ab3 | `Unavailable` | The check ended in the instant of the operator's deletion of a snapshot | check fixed |
| 130306145 majority, 130301166 restores S | 6e974820 | `StaleReplicaUsed` | The owner had its proof before the gap, but had not served yet | oracle fixed |
| 130407832 general | 80bc5eaa | `NoConvergence` | The operator did not promote for a lost floor of an erased generation | operator fixed |
| 130400798 restores S | 80bc5eaa | `LostWrite` | A lost promotion had dropped the oracle's values of a prepared entry. No write was lost | oracle fixed |
| 131109376 witnesses | f5e8b7d7 | `NoConvergence` | **Product:** an owner counted an entry that it had abandoned | fixed |
| 131102745 disk-faults S | f5e8b7d7 | `FalseQuarantine` | **Product:** the first fix for damage under a prepared promotion raised `resync_epoch`, although that promotion was never committed | fixed |
| 131011751 power-cut | 2ca7c418 | `Unavailable` | A prepared entry names a node that was unassigned since. Nobody asks it, so the confirmation needs the dead node | **open** |
| 131101376, 131114121 power-cut | f5e8b7d7 | `Unavailable` | With `min_write_replicas` 1, a sole member and an assigned node that is still blank confirm no record. 131207425 has that signature and setting, and is not traced | **open** |
| 131008348 attachments | 2ca7c418 | `Unavailable` | A rebuild prefers the later list of an erased history, and so ends an attachment | **open** |
| 410000593 disk-faults | 6e9e929 | `UnrecoveredBlock` | A trim of a zero region stores nothing, so it does not repair undetected damage of the digest page | **open** |

### Seeds from 132000000 on

Seven of 1,000,000 fail at 6f56f883. All are open, and none has a scenario yet.

| seed | check | cause |
| --- | --- | --- |
| 132015375 witnesses S | `LostWrite`: a generation replaces another | One member of an empty generation is wiped and the other rolled back. The operator keeps its parent with `--keep-generation`, of which the oracle is not told. All 5 writes are in that parent |
| 132104973 majority | the same | Two members are rolled back, and the rebuild continues from the parent of an empty generation. The last write is 14, and the new generation starts there |
| 132125269 general | `LostDurableState` | Misdirected writes truncate the log of a blank replica, which recovery marks as damaged. The oracle does not expect the mark. No write was acknowledged. It fails at 6e9e929 too |
| 132134205 witnesses | `UnexpectedError` | After a restore, an owner closes on the saved floor of an erased generation, and the oracle does not explain that. Not traced further |
| 132133748 power-cut | `Unavailable` | Not traced. The volume waits for the dead node, as in 131011751 |
| 132112924 attachments | `Unavailable` | Not traced. It has the signature of 131008348 |
| 132107984 space S | `NoConvergence` | Not traced. The volume stays unavailable after a rebuild |

Of 345 planted bugs, `waiver-lowers-floor` and `witness-quorum-fits-in-one-rack` survived at 1bf7beeb. The first has a new patch, and the runner now includes the unit tests that catch the second.
`release-without-drain-reports-lagging-member` survived too: both of its scenarios waited until the member counted as slow. A release for a missing saved position now catches it.

Since then, 132015375, 132104973 and 132134205 pass through corrections of the oracle. In the first two the operator kept the parent of a head without writes, which the oracle now learns. It resets nothing for that.
In the third, an owner without its own generation closed correctly. 132112924 and 131008348 pass since [lists have ancestors](list-ancestry.md).
132125269, 132133748 and 132107984 stay open. In 132133748, a prepared entry names a blank replacement beside the dead node. In 132107984, the only member left is below the acked position, and the modelled operator does not promote it.

### Seeds from 160000000 on

Seven of 380,000 fail at b0932dc9, after deferred announcements and unlogged installs. That is 18 per million, against 7 before. The causes are model-labelled. All are open, and none has a scenario.

| seed | check | cause |
| --- | --- | --- |
| 160316617 witnesses S | `LostWrite`: a generation starts with old content | After two promotions and two restores, the operator keeps the first promotion's history with `--keep-generation`. The rebuild warns that it gives up the other. The check fails before the operator can resolve |
| 160192884, 160194325 general S | `LastCopyRemoved`: a snapshot is missing | A promotion of a stale replica damages the snapshots, and the operator then deletes them. The check does not expect that deletion. Only the second was read from its start |
| 160269843 disk-faults S | `LostDurableState` | A resync's target loses power 5 ms after its start. One block was unreadable before its unlogged install, and reads as zeros afterwards, which the oracle does not expect. The replica is still resyncing. A zeroing had reached that block earlier, so zeros may be its logged content; that is not confirmed |
| 160085558 disk-faults | `UnexpectedError` | After a rebuild that gives up a history, an owner finds its record outdated. Not traced further |
| 160205738 restores S | `NoConvergence` | Not traced. The volume stays unavailable after a rebuild, as in 132107984 |
| 160324656 power-cut S | `Unavailable` | Not traced. It has the signature of 132133748 |

At earlier commits, 150012859 restores (5d7f49a0) and 200000024 witnesses failed the lineage check of `LostWrite`. In both, every member of the head was destroyed, and the operator rebuilt with `--lost-node`.

The shares of excused losses, with those at 6f56f883 in parentheses: general 0.16% (0.20), restores 0.52 (0.48), majority 0.69 (0.85), space 0.07 (0.07), disk-faults 0.12 (0.13), stale-metadata 0.08 (0.07), witnesses 0.71 (0.66).
Each rise is at most about 1.2 standard errors.

Five of those seven pass since these corrections. No product code changed.

| seed | cause | correction |
| --- | --- | --- |
| 160269843 | A restore of old metadata files left the bytes of write 50 under the zero checksum of write 31. The recovery undid the install by zeroing the block, which is the replica's logged content. The oracle knew only "unreadable" as the earlier content | It expects zeros for exactly the blocks that a recovery found in that state. `power_loss_during_an_install_over_stray_data_leaves_the_logged_zeros` |
| 160192884, 160194325 | The check required a damaged snapshot to exist, although the operator must delete it | It skips that snapshot. `check_snapshot_list` still fails if one disappears without a deletion |
| 160316617 | The head's only member was damaged, and the operator kept a diverged history. The oracle still counted a quarantined copy of the other history as one that nobody had given up | `--keep-generation` gives up the copies that have diverged from it, as a promotion already did. `rebuild_gives_up_a_diverged_copy_only_if_the_operator_keeps_the_other_history` |
| 160205738 | Every disk with write 61 was wiped, and a gateway's saved position rightly refused the rest. The operator never promoted | It promotes if no assigned replica has the record's acknowledged write, which the oracle must have seen |

Two stay open, and lose nothing:

- 160085558: one member of a just committed generation is rolled back, and the operator keeps its parent. The rebuild does not fence the running owner, which activates the generation on the other member. The volume then needs a second rebuild.
- 160324656: as 132133748. A prepared entry names a replacement whose copy the power cut erased, so the record's confirmation needs the dead node.

### Seeds from 170000000 on

285,000 seeds from 170000000 on ran with those corrections, before clones, reverts and the new failure detector. One failed: 170244747 power-cut S, a refusal that waits for the dead node. It is not traced.

Eight of 164,000 seeds from 180000000 on fail at 8f5acf60. The last two rows are of other runs. Still [others](combined-features.md#seeds) had more damage to snapshots.

| seed | check | cause |
| --- | --- | --- |
| 180023390 stale-metadata | `NoConvergence` | A prepared entry names a node that was wiped since, so the record is not confirmed after etcd's restart. That is the known refusal beside a blank successor |
| 180037592 reverts | `NoConvergence` | The revert rightly waits for a former disk. The modelled operator removes one only for a client's write |
| 180066055 witnesses S | `WrongSnapshot` | A snapshot is missing after a group command and an undetected restore of etcd. It resembles seed 13875, a product bug, and is not traced further |
| 180123467 general S `--clones` | `WrongSnapshot` | A snapshot is missing after group commands between several promotions. Not traced further |
| 180126292 restores S `--clones` | `WrongSnapshot` | A diff lacks a changed block, at the moment at which the promotion of a partly resynced replica is committed. That promotion damages both snapshots. Not traced further |
| 180122884 general, 180143820 stale-metadata, 180152419 slow-targets; all S `--clones` | `Unavailable` | The working nodes serve no write or no read. Not traced |
| 304001171 reverts S `--clones` | `WrongSnapshot` | An uncommitted member of a group is listed again after two promotions and a rebuild. Not confirmed as a fault of the oracle |
| 302003951 restores S | `LostWrite` | With `min_write_replicas` 1 the sole member is wiped, and `--lost-node` returns to the parent. By its trace the check is wrong. It is not corrected |

### The last traces

| seeds | fault | cause | result |
| --- | --- | --- | --- |
| 302003951 | **product**, not the oracle | A takeover after a rebuild could drop an acknowledged write | [Fixed](bugs/rebuild-dropped-write-of-lost-successor.md) |
| 511004984 reverts S `--clones` | **product** | An abandoned revert was reported as cancelled | [Fixed](bugs/abandoned-revert-reported-as-cancelled.md) |
| 430000460 general S | **product** | An unlogged install destroyed a block's last readable copy | [Fixed](bugs/install-destroyed-rebuildable-page.md) |
| 13875, 180066055, 23238, 440058622 | **product** | A restore split a group, and an import left data past the size | [Fixed](combined-features.md#seeds) |
| 180126292, 180123467, 304001171, 2778 | oracle | Wrong conclusions about snapshots | [Corrected](combined-features.md#seeds) |
| 180023390, 160324656 and others | product | A blank replica blocked the confirmation | [Fixed](bugs/blank-replica-blocked-confirmation.md) |
| 160085558 | product | A rebuild that kept the parent of a prepared entry did not fence its owner | Fixed: `rebuild_that_keeps_the_parent_of_a_prepared_head_fences_its_owner` |
| 150012859, at 5d7f49a0 | oracle | Both members of the head were wiped and named with `--lost-node`. The oracle accepted a return to an ancestor, but not to a prepared sibling | Corrected: `rebuild_continues_from_a_sibling_only_if_the_operator_names_every_member_of_the_head`. 200000024 had that signature, and no longer reproduces |
| 180122884, 180152419, 180143820, 100397, 410102569, 410104891 | known issue, and the operator | A write needs the fill of a clone's lost block. The operator ignored the advice if a lack of space had replaced the copy's error, or if the lost block was the header | It follows the advice |
| 17034, 380, 410057025 | limit, and the operator | The pool is unreadable. The operator followed that advice only for a revert | It follows it for a write too |
| 514004983 reverts S `--clones` | known issue, and the operator | A revert's write needs a former disk. The operator checked only the blocks of clients' writes | It follows the advice |
| 410059106 reverts S | simulator | A second volume's revert waited for the operator, and repeated its trims each second, while the check of the first waited for idle nodes | The operator ends every revert first |
| 410089357, 410118354 reverts `--clones` | oracle | A client sent a write to the owner that undid an import, and left unnoticed. That write rightly followed the undo, which the oracle took to begin with its first change | A write that was abandoned at the reverting owner may follow its revert: `oracle_lets_a_deferred_write_follow_the_revert_although_its_client_has_left`. The first correction also freed the importer's writes, and was narrowed |
| 187 reverts `--clones` | limit, and the operator | A resync that writes need waits for a snapshot's last copy. A read-only owner still listed that snapshot as damaged after it had repaired the directory, so the operator ignored the advice | It follows the advice |

`--attachments` passes the 200,000 seeds from 500000000 on at 6bbc9bbe, and the 200,000 from 520000000 on at f0fef874. Of the 200,000 from 530000000 on, one fails at fbf5f52b and at both of those commits.

**Built and removed: overwriting a clone's lost block.** In 20d55ca2, a write of data skipped the failed fill and passed those blocks to the snapshots' copier, which never saved their zeros.
The write waited for absent replicas. If one showed the block as unset it was filled, and otherwise the snapshots lost it, as in an ordinary volume. The four seeds passed with an operator that deleted nothing for a stopped copy.
4a8412d4 removed it. After the loss of a map block, a guest's write made a snapshot's loss permanent, and the oracle needed a new exemption for that. Trims, and blocks that the parent has lost, would still have failed.
