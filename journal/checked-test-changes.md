# Check of the changed tests and oracle verdicts

A model that wrote none of the changes read every change to an existing test or oracle check from 6563faf to **685e48f**, the deleted planted bugs, and
those changed since d84a2d7. The verdicts are model-labelled. It ran the tests that it restored, but neither the seeds nor the planted bugs.
Changes that are not listed are as strict, or stricter.

## Weaker, and restored

| change | restoration |
| --- | --- |
| 4ff214f deleted the tests of `NodeMonitor` | `core/tests/health/verdicts.rs` runs their inputs against `Health`. Noise, isolated lags, one pause and saturation pass unchanged. Three expect the documented new rules: a hold time from 1 s, at most a third of the nodes, and a timeout from the p99 lag |
| Five scenarios or fixtures in `rollback_scenarios`, and `proof_survives_an_owner_change_during_the_resync_of_its_witness`, removed a node without requiring the refusal | Each requires it first. Other scenarios cover the node's return |
| `retained_writes_of_a_damaged_member_are_replayed` got other faults | Its former faults are in `retained_writes_of_a_damaged_member_survive_beside_a_sole_rolled_back_one` |
| d84a2d7 no longer required that the former process can read after the rebuild | It must, after `volume unfence` if it is fenced |
| The scenarios of a release during a stalled resync, and of conflicts in the pool, were deleted with the deferred blocks | Their faults run again, with the present expectations |
| Two snapshot scenarios did not require a write after the wait | They do |

## Hid a product fault

| change | state |
| --- | --- |
| 7919cad disabled ejections during a restore, and a94d584 required no progress before the rebuild | 7f5d83b fixed the stall and made both tests strict |
| Seeds 83004245, 83002347, 83003456 and 83004896 extended the service deadline for each blocking snapshot | The status named one snapshot at a time, which 1ae558b fixed. The extension is removed |

## Weaker, and accepted

| change | reason |
| --- | --- |
| Snapshot scenarios expect a write to wait where it used to proceed | It proceeded by discarding a last copy. The waits are documented limits |
| Seed 71019435 extends the convergence deadline | Once, for a pending scrub, and by the time that its fixed rate needs |
| Seed 20034867 excuses the loss of an inactive promotion | Its command now fails, and it has acknowledged no write |
| The simulator's operator promotes a sole restarted survivor, which resets the check of lost writes | The product requires that command. The scenarios check the refusal |
| The fault runner removes a former disk after any two restarts, and the simulator asks the product's `awaits_former_disk` | Either could hide a needless wait, but no loss. The proof's decision table checks the exact rule |
| `failover_survives_the_loss_of_any_etcd_member` waits for each restarted member | It otherwise stopped all three at once |
| `crash_cluster` deletes the gateways' saved floors | The tests keep their former evidence. They do not cover a restart with those files |

## The other verdicts "simulator"

| seeds | verdict |
| --- | --- |
| 20038446, 20071669, 82009183, 84001900 | Right. The checks now use sessions, generations, record versions and the requesting owner |
| 20165251, 20034799, 20160164 | Right. Each exemption needs the fault that causes it |
| 20001451 | Right. It adds one scrub, and the comparison is unchanged |
| 82005034 | Right. It skips one inference, at the first record after a restore |
| 82002953 | Right. The exemption is still narrower than at 6563faf |

## Second check

Another model that wrote none of the changes read those from 685e48f to **5a47d63**, and the earlier ones below. The verdicts are model-labelled.

### Weaker, and narrowed or restored

| change | verdict | state |
| --- | --- | --- |
| 4e88637, `is_preemptible`: after one hangup without a write, any read-only export was excused | Hid a product fault | It needs that hangup on the guest's last writable export of that gateway, and then another guest's writable export or the end of a permit. Of 100,000 seeds, [44242 fails](bugs/reader-preempts-suspended-process.md). The rest of the exemption is the documented preemption |
| 4e88637, `is_unrecorded` included every suspended or preempted writer, for two refusals | Weaker | It is as before. One case remains: a `Fenced` closure of a preempted writer that returned while the volume was shared, after the sharing has ended. None of 100,000 seeds fails |
| 1e6730f deleted the planted bug `socket-writer-not-preempted`, which no seed caught | Weaker | Restored. `suspended_process_loses_write_access_only_to_a_successor_that_wrote` fails with its patch |
| 34ebe37: the operator promotes if no replica reaches a gateway's saved floor. f6b04f0 expects no service then | Weaker | The refusal is right and needs that command. Any reset of the oracle sufficed, and now it must be below that floor. Five seeds that need the promotion pass |

### Undone

These could hide a product fault. Their seeds fail again, and each cause that is still open has a scripted expected failure.

| change | what it could hide |
| --- | --- |
| `remove_blocking_disks` gives up former disks after the final write timed out, or since f6b04f0 had no reply in 5 s | A needless wait for a disk that lacks the block, or a dropped request. The status must name a snapshot, faults must explain the unreadable block, and the repeated write must be served. The 5 s are below the longest `io_timeout` |
| f6b04f0, `set_commit_unknown`: an added member is no copy until its owner knows of the commit | `may_be_lost` holds for the rest of the run. So it also excuses later read errors of that block, although that member has it. It should end with the owner's knowledge |
| 5cdb2ca, `awaits_faulty_successor`: a new exemption of the service check | One faulty node stops the volume after a restart of etcd during a generation change. That is a documented limit. The exemption trusts the record's own minimum, so it also excuses one that is too high |
| 5a47d63: the operator also removes former disks if no holder of the head reaches that minimum | The same wait, and also a minimum that is too high |

### Weaker, and remaining

| change | what it can hide |
| --- | --- |
| f6b04f0 added a second patch to the planted bug `surplus-removed-from-unconfirmed-record` | The loss of only one of the two guards |
| f6b04f0 and 5cdb2ca: `follows_reset`, `is_removed` and `discarded_positions` | Each widens a check, but only for data that a reset, `node remove` or a discard has already given up. Each has a scenario in `oracle_checks.rs`, and was [narrowed later](#third-check) |
| ac075d0 runs `--not-restored` in a rollback test. 120bc1b starts the wiped node in `resync_from_a_restored_head_discards_none_of_its_writes` | The new wait for every node after a restart of etcd, which is documented and has its own tests. The assertions are unchanged |

### As strict

| change | reason |
| --- | --- |
| `growth_survives_a_crash_before_and_after_the_replicas_learn_of_it` | It requires the refusal and its message, and still the new size after the crash |
| `all_connections_of_a_tcp_client_write_if_multi_conn_is_advertised` was replaced | That behaviour delivered old writes. The new test checks both flags and the second connection's access |
| `killed_read_job_leaves_no_entry` was replaced | The missing entry let a reader reach a later volume. The new tests cover that, and the bound on such entries |
| 2dada12 moved the check of the returned ids | `creation_returns_the_stored_ids_after_its_writes_are_lost` forces the lost writes |
| `writes_on_absent_nodes_that_no_lineage_names_block_the_rebuild` | It also requires the refusal |
| a5a4948: the rotation test waits until the gateway has published the certificate | The assertions are unchanged. No test covers a revocation before that publication |
| f6b04f0: a `Contended` close is compared with the stored record | That is the record with which the owner contends |
| The planted bugs `departure-not-recorded` and `prepared-departure-is-ignored`, and the tests of the bitmap, the log's capacity and the absent replacement | They follow changed signatures or moved code |

## Third check

Another model that wrote none of these exemptions narrowed them. The verdicts are model-labelled. The former check accepted each counterexample,
which is in `oracle_exemption_checks.rs`.

| exemption | it now needs | counterexample |
| --- | --- | --- |
| `follows_reset` | `--lost-node` for every member of the replaced head | `rebuilt_head_replaces_no_promotion_unless_the_operator_names_its_member` |
| `is_removed` | A write from before `node remove`, or before its repetition with `--lost-node` | `removal_gives_up_no_later_write` |
| `discarded_positions`, `discarded_writes` | A write that the replica's present history lacks | `discard_gives_up_no_write_of_the_kept_history` |
| A lost block of the pool | An entry of that block that named it, and a snapshot from before its write; or an entry that the owner stored as lost | `lost_pool_block_explains_only_its_own_block_of_earlier_snapshots` |
| A rollback of every copy | No running owner that has acknowledged the write. The product [cannot detect](rollback-of-every-copy.md) that loss either, so such a seed fails | `rollback_is_not_excused_while_the_owner_that_acknowledged_the_write_runs` |
| An inactive promotion | An intact member. A wiped one had counted too | `reset_adopts_no_older_request_than_an_intact_replica_holds` |

**`remove_blocking_disks` still acts after a timeout of the final write.** Without it, seed 1077 of the test suite fails on a [documented wait](bugs/overwrite-of-lost-blocks.md). Seeds whose `io_timeout` is 30 s fail on that wait anyway.
An operator who removes the disk while the write waits, and never repeats the write, was built, and passed 12,000 seeds of `disk-faults` with snapshots. A second model rejected it as the former exemption in a new form.

**Seed 90672157: the verdict "simulator" is right.** The last acknowledged write is 14, and both members hold it. Writes 15 and 16 were never acknowledged or read.
The promotion that had committed them was wiped, and their last holder, a target of that promotion's resync, is quarantined. The reset took that target's position for a trace.
It now takes its `acked_sequence`, as for a quarantined replica. `copy_of_a_lost_promotion_remains_a_trace_of_its_acknowledged_writes` has two counterexamples.

Two more failures were false. A second model checked both verdicts, and narrowed the second correction.

| seed, at addd751 | the oracle's error | correction | counterexamples |
| --- | --- | --- | --- |
| 90941126 disk-faults S | An owner crashed between the directory's copy and the directory. Its successor could read only the copy, and completed the creation. Only the lost write counted as the creation | The copy's write counts, if the head has it, it directly preceded the creating write, and faults may have made the directory unreadable | `creation_by_the_copy_needs_that_write_and_an_unreadable_directory`, `snapshot_that_its_copy_has_created_holds_no_later_write` |
| 200005483 restores S | After `--lost-node` for a promotion, a lagging replica's copy of a write prevented the reset, although the adopted history had that write and a later one | That copy does not count if the head is lost, and the adopted history has replaced it by a later request | `reset_adopts_no_older_request_than_an_intact_replica_holds`, `reset_adopts_no_later_request_whose_history_lacks_an_intact_write` |

## Fourth check

Another model that wrote none of the changes read every change to an existing test, harness, planted bug or oracle check from 5a47d63 to **b9be05e**, and the earlier
restorations: 42003bd, acfeaee, 2ff431f, 691d287, 478d4a1 and the third check. The verdicts are model-labelled. Changes that are not listed are as strict, or stricter.
At 525d7bb it ran the simulator's suite and 2,000 seeds. It ran its own planted bug, but no other, and of the cluster tests only the one that 2ac6424 deleted. A further model read its restorations, 57ae3e7 and 525d7bb: they only add tests and narrow an exemption.
That model also read every change to `oracle/snapshots.rs` since 6563faf. One exemption is narrower, and three checks are weaker and accepted: a provisional list requires only the snapshots
within the floor, since no creation succeeds on such a list; a restored list implies no deletion; and the directory's copy can complete a creation if a fault explains the loss of the directory.

It also read the lines removed since 6563faf from `oracle/{register,limits,requests,replicas,mod}.rs`, `swarm/convergence.rs`, `planted-bugs/{bugs,snapshot-dependencies}.toml`,
`snapshot_restoration_scenarios.rs`, `classification/tests.rs`, `rebuild_tests.rs`, `node_monitor/tests.rs`, `harness/etcd.rs`, `node/tests/daemon.rs` and `attachments_tcp.rs`.

| weaker change | state |
| --- | --- |
| `classification/tests.rs` lost its case of a promotion beyond the retained history | Restored as `replica_older_than_the_retained_history_is_quarantined_after_a_promotion`, which catches `promotion-keeps-forks` |
| `snapshot_restoration_scenarios.rs` lost two faults: a corrupt page of the only source, and a lost saved block beside a wiped replica | Both run again. The first now expects the documented wait |
| 6d0c239: after any reset, every higher floor excused `SavedFloorMissing` and the operator's promotion | Narrowed to the sequences that existed at the reset: `reset_explains_no_missing_floor_above_the_lost_writes` |
| db64403: `suspended_writer_stays_fenced_after_a_write_or_a_detach` no longer reuses its tool's name | Accepted. That name is now fenced, which is the [fix's cost](bugs/sibling-disconnect-ended-attachment.md). The assertions are unchanged |
| 764ec4b published saved floors in every seeded run, which masks errors of the proofs | 7b92b6b limits that to about a quarter of the runs |
| 2ac6424 replaced `rebuild_refuses_endpoints_of_separate_etcd_clusters` by a test whose daemons keep running | Accepted. Its assertions are stricter, but no test starts a controller on a split etcd. Such a controller logs the refusal and cannot register, and the former test did not end within 90 s |
| `remove_blocking_disks` | **Remains.** It excuses a documented wait, and was added after 6563faf. Two requests to extend it, for seed 90456119, were rejected |

The replacements of `daemon_refuses_a_revoked_etcd_member` (74dce54) and of the pinned seeds are as strict. With the former checks of a running owner and of an inactive promotion,
the oracle accepted both of those counterexamples of the third check.

The verdicts "simulator" on seeds 90672157, 90941126 and 200005483 are right, and each correction has counterexamples. The first was checked from its scenario, and the others from their traces.

| argument that no fix exists | verdict |
| --- | --- |
| [A rollback of every copy](rollback-of-every-copy.md) | Right if the gateway's saved floor is lost too. **Not if that gateway is only down:** an inexact proof could wait for its floor, or for an operator |
| [A restore that an absent node hides](bugs/restore-hidden-by-absent-node.md) | Right if the writing gateway is absent too. Otherwise an epoch in its saved floor could show the restore |
| [An old block that format 2 saved](bugs/format-2-saved-old-block.md), [a gap during a generation change](bugs/gap-during-generation-change.md), [a forking forwarder](bugs/forking-forwarder-not-fenced.md), [an unproven returning block](limits-of-resyncs.md) | Right |
| [A mixed last copy](limits-of-resyncs.md), [conflicts beyond their bound](bugs/restored-conflict.md) | These show a cost, and no impossibility |

## Fifth check

Another model that wrote none of the changes read those to existing tests, harnesses, planted bugs, oracle checks and the simulator's operator from 5cf7c0d to **ee33440**.
The verdicts are model-labelled. Changes that are not listed are as strict, or stricter. It ran no planted bug.

| weaker change | state |
| --- | --- |
| 389c2b0: `remove_blocking_disks` followed `FormerDiskNeeded`, so it also hid that known issue in the runs whose `io_timeout` is 30 s | Narrowed. It needs that error and, as before, an `io_timeout` below 5 s |
| 9d40ea0: the unit tests that replaced six others did not require `Fenced` after the end of a permit | Restored in `every_end_of_a_permit_fences_the_source_after_the_destinations_write`. `permit_does_not_end_with_a_suspended_writer_whose_successor_wrote_and_left` has the case that is now refused |
| eef7f9da deleted the saved floors in the tests of `metadata_restore.rs` | Five tests of a recovery keep them again. The others need a refusal without that evidence. With the floors, three of them end at the refusal that a floor causes, so their later steps are untested in that state |
| 9d40ea0: seven cluster tests expect `--revoke` to fail where it used to select a writer | Accepted as that fix's cost. Their final assertions remain |
| f9c1023: in three quarters of the runs, even an isolated gateway answers a floor request, without a floor | Remains. It excuses no more losses than before, but only the other runs and the scenarios can show a needless wait for a gateway |
| 5579677: `quarantine_by_the_owner_of_an_erased_record_does_not_revert_a_promotion` expects a refusal | Accepted. The promotion is still not reverted |
| `start_tcp_cluster` waits until a node has saved both gateways' names | Remains. Its tests do not cover a loss of etcd before that |
| 3c9f005: `LISTINGS_PER_SURVEY` is 2 | Accepted. The record still changes during three surveys |
| a8c7c7f added a second patch to a planted bug of `snapshot-history.toml` | Remains. It does not cover the loss of only one of the two rules |

The scenarios that replaced `open_seeds.rs` keep an expected failure for each open cause, and 6055c585 narrows the oracle's reset. `ToggleMigration` uses `--keep` as a disruption, and excuses nothing.
The scrubs of `many_scrubs_do_not_fail_a_resync` are charged the same bytes as before 26707c0c.

| argument that no fix exists | verdict |
| --- | --- |
| [A writer that leaves without a write](bugs/sibling-disconnect-ended-attachment.md), [a paused guest of 0.1.0](bugs/paused-guest-of-0-1-0.md) | Right. The gateway receives the same bytes from a client that needs the opposite result |
| [A reverted `snapshot unfence`](bugs/rebuild-reverted-snapshot-unfence.md) | No impossibility. The command could also store the unfence on the nodes, or fail while that gateway is stopped. The result is a refusal, and no wrong data |

## Sixth check

Another model that wrote none of the changes read the removed and changed lines of tests, harnesses, the oracle and the fault runner from 32becc86 to **073eba0c**, and one test's split in b77551f.
The verdicts are model-labelled, and it ran nothing. No change must be reverted. Changes that are not listed are as strict, or stricter.

| weaker or different check | verdict |
| --- | --- |
| 4f7dc05b, `oracle/limits.rs` and `cluster/hosts.rs`: `lacks_erased_floor` also explains `SavedFloorMissing` | **A wider exemption,** accepted. It needs a restore, and an owner below a floor whose generation descends from its head in the oracle's history. No data check changes. It trusts the owner's own position, and only the comparison of sequences has a counterexample |
| 8f51530f, `faults/operator.rs`: the fault runner adds `--keep` when `--revoke` asks for it | Accepted. No invariant changes, but the runner no longer detects a needless refusal of that kind |
| `migration.rs`, `attachments_migration.rs` and `attachments_revocation.rs`: three cluster tests use `--keep`, and a unit test expects a refusal for `NoWrites` | Accepted as the cost of 8f51530f. The final assertions remain, but no longer test an automatic choice |
| 8069ec29, `policy/src/maintenance.rs`, and b369dd77, `tombstone.rs`: two expected failures pass with other inputs, a qualified target and a peer that has deleted its replica | Accepted as partial fixes. The former cases still give the former results, which the tests now require |
| ef683f81, `attachments_restoration.rs` and `metadata_restore.rs`: one test waits only for the reports, and one starts a gateway before its last attach | Accepted as that fix's cost. Their assertions remain |
| 873a6958, `etcd_usage.rs`: the test of a member without a quorum first waits for three connections | Accepted. A new test covers a connection to a member without a leader |
| `generation_change_scenarios.rs`: `gateway_requires_no_write_that_a_rebuild_has_given_up` became a test of a refusal and a promotion | Accepted. The expectation is reversed, from old data to unavailability |
| `cluster/rebuild.rs`: a refused deletion need not advise `--force` | Accepted. A new test forbids that advice for a live successor |

b77551f split a test in `snapshot_loss_scenarios.rs` with the same steps and both expected counts, so it is as strict. It added an expected failure for the opposite count of format 2.
7cf4d092 only adds tests.

## Seventh check

A model that wrote none of the changes read those to the simulator's oracle and operator, the fault runner and the tests outside attachments, from 6e9e929 to **2c7c142b**, and the tests of 54e828c6.
The verdicts are model-labelled. It ran 13,000 seeds and the affected scenarios, and no planted bug. Changes that are not listed are as strict, or stricter.

### Wider than needed, and narrowed

| change | what it could hide | now |
| --- | --- | --- |
| `mask_old_copies` | `UNREADABLE` matches every stamp, so the injected copy could return after an acknowledged overwrite | It applies only while some crash state lacks an overwrite |
| `promote_any_replica` | A false saved floor made the operator delete a volume that was never written | It needs a restore |
| 68907bd7, `power_cut.rs`: a prepared generation names a blank node | The operator applied no waiver, and the run required nothing | It applies the waiver. Only the plan's explicit refusal ends the check, under a counter of its own. **It hid a product fault:** in seed 7004035 the volume stays unavailable, and the plan does not say so. That is an expected failure now |

### Wider, and accepted

| change | reason | what remains unchecked |
| --- | --- | --- |
| `degraded.rs`: no service is expected from an unwitnessed replacement without a quorum | The quorum requires that wait. It applied 3 times in 9,000 seeds, each with 3 of 5 nodes working, which only the rule for racks refuses | It calls the product's `has_quorum`, so only unit tests detect a quorum that is too strict |
| `degraded.rs`: `has_takeover_position` | A limit that 6e9e929 documents. It never applied in 9,000 seeds | It trusts the record's position. Convergence still requires service |
| Seeded runs use file systems of 170 MiB | 6e9e929 documents 85 MiB for each replica, so 16 MiB tested no promise | Only scenarios cover smaller ones |
| The operator follows `FormerDiskNeeded` at every `io_timeout` | Only an operator may give up a last copy. Faults must explain the unreadable block, and the write must then be served | The failure of that write is a known issue, which no seed reports any more |
| `has_gateway_shown_exempt_loss` calls `classify_floor` | The oracle must already have excused a loss below that floor | A false `Lost` verdict in such a run |
| The operator resolves to the newest history after a rebuild | It needs a refusal and a head that lacks the last commit. `check_commit` judges the rebuilt record first | The operator compares histories with the oracle's knowledge |
| The attachment simulator repeats a rebuild after an earlier owner's list | The product refuses, and advises that. No check of access changes | The flag covers any changed list, so another false refusal in that run |
| The power-cut operator declines a waiver with one history | `check_confirmation` needs two | About 8% of that profile's seeds require no service. One cluster test covers a sole survivor |
| The fault runner's second client waits for a stall of 2 s | Both clients are listed writers, and would otherwise move the volume constantly | Refused opens of a second gateway |

### Corrections of a wrong check

| change | reason |
| --- | --- |
| `record_unanswered_commit` | It applies the rule of `GenerationCommitted` to a head that is already stored, and only at a failed read or write. Every other member still needs a fault |
| `check_confirmation` accepts answers from before the gap | All members must have answered while that owner's record was confirmed, so the record is no restored one |
| `check_commit` skips a sector after a reset | The head's newest image must have the value, and the register keeps requiring it |
| "Can both write" asks the replica model | A write needs every replica there, so one refusal excludes it. The pair must have been shared, and `check_write` has no exemption |
| `creation_fences`, `read_by_name`, `SavedFloorMissing` before generation 1 | Errors of the model. No data check changes |

### Tests

| change | verdict |
| --- | --- |
| 1642506c and 43ab76ef: five expected failures assert their documented results | As strict: each fails if the result changes, and each limit is documented. Two of them still return old data. The mixed target of a resync is a choice of the design, not an undetectable case |
| c9b99cce: the test of a lagging majority member uses real processes | Justified, since the fix is in the controller, which the scenario lacked. It accepts `in_sync` after a takeover, so a slow run can pass without the fix |
| 54e828c6: two tests of `old_disks.rs` require `waiting_for` to be B alone, instead of the advice to remove B | Justified: that removal does not end the wait. Both still require the refusal and the recovery |
| Rebuild tests pass `--keep-generation` | Stricter where they assert the refusal first, and otherwise as strict |
| `urgent_replacement_in_a_used_rack...` removes two spares, and `restart_without_spare_node` has four nodes | Justified by the quorum. The assertions remain |
| `every_node_remembers_a_generation_with_an_urgent_replacement` is replaced | As strict for replacements. `request_witness_advance` lost its test, and has one again: `every_running_node_advances_its_counter_for_a_generation_with_one_member` |

### The witness quorum and the waivers

Reading found no counterexample to the quorum within the documented limits, nor a waiver that lowers a floor or promotes.
The plan of `cluster recover` omitted a risk without a proof in three cases, which `policy/src/recovery/tests.rs` now covers:

- A volume that cannot proceed yet relies on the waived witness check once its own nodes return.
- Registrations outlast a power cut, so the plan predicted `NotRestarted`. The stored waiver then gave `SoleSurvivor`.
- The preview had no risk for a volume that still appeared available.

## Review of changed tests and checks after 6142089b

Model-labelled: a model that wrote none of these changes read each diff, and asked which product bug the new version could hide.

### The simulator

| change | verdict |
| --- | --- |
| `is_given_up` in `oracle/limits.rs` | As strict. It needs a lost head, a `--keep-generation` of exactly the adopted generation against that head, and a copy that has diverged in both directions. Without the option, its test still gets `LostWrite` |
| The operator promotes if no assigned replica has the record's acknowledged write | As strict. `LostWrite` and `SilentDiscard` judge the loss when it happens, before this rule runs, and the oracle must have seen the write |
| `has_stored_write` accepts a write of the parent generation | **Tightened.** It also accepted a write that a takeover had discarded, so the operator could have promoted past a wrong acked position. The parent now counts only up to the start, or if the same owner prepared the generation. Seed 160205738 still passes |
| `check_last_snapshot_copy` skips a damaged snapshot | **Tightened.** `check_snapshot_list` excuses a damaged snapshot after a promotion too, so none checked that it stays until its deletion. It must now be listed unless that was requested. Seeds 160192884 and 160194325 still pass |
| Zeros are expected under stray data | As strict. It names the blocks that one recovery found, each for one install |
| `has_seen_revert` | **Replaced.** After any revert, a diff could list any tracked block. A revert or an import must now have written that block between the two snapshots. A new test forges both other cases |
| The operator deletes the snapshots of a clone whose copy a lost block stops | Accepted. The status must name the block, and a fault must explain that same block |
| The operator skips a deletion that the record refuses | Stricter |
| A clone's stored zero has two meanings once a client has zeroed the sector | Accepted. Only the checks of disks are weaker, and only until the clone is flat. Reads are checked exactly |
| `wait_until_flat` accepts any error of the copy while any block may be lost | Loose, and unchanged. It can hide a copy that stops for another cause in such a run, but no wrong read |

One check was wrong. In seed 300001423 of `--profile reverts --snapshots --clones`, a group's attempt was aborted, a revert ran, and the same command's next attempt succeeded.
The oracle compared that snapshot with the registers of the first attempt. A revert now drops them, so the next attempt is checked from its own start.

Seed 302003951 of `--profile restores --snapshots` fails with `LostWrite`, and stays open. Under `min_write_replicas` 1, the head's only member acknowledged write 5 and was wiped.
The rebuild gave that node up and returned to the parent generation, of whose members one has write 5 and one has write 4. The oracle requires it on both. The run ends before any read.

### Other tests

| change | verdict |
| --- | --- |
| `volume_that_fits_on_no_node_fills_no_other_node` has twice the sizes | As strict. The bound of 88 MiB still exceeds the 83 MiB that are free without moves, and the percentages are unchanged |
| The tests of the manual's backup script are deleted | So is the script. `backups.rs` tests a replaced snapshot, a missing base and truncated streams through the commands |
| The schedule in `capacity.rs`, and the pause in `pacing.rs` | They follow the new checkpoint policy. The schedule keeps its two-sided bound of 2 MiB, and the pause is checked for 300 commits instead of 40 |
| `released_direct.rs` completes only log operations | Its assertions are unchanged |
| The fault runner reads only the volume's size of an image | As strict. It compared only that prefix before |
| `--protocol vhost-user` and `volume list --node RACK` are no longer refused | They are features now, and each test refuses another value |

### `bitmap-power-loss`

The scenario timed out when a volume's last client disconnected while both members had no power. The owner could not record a clean release, and every member had restarted.
Nothing then excludes that the absent node has writes which both members have lost, so the refusal is the [documented limit](../docs/internals/fault-model.md#limits).

The scenario now pins one client to each volume. It still requires a write after each power loss while the rack is down, which is how it catches a log that is not synced.
The other option was to start the rack when a volume waits for it. That would have hidden those planted bugs. Pinning gives up takeovers during this scenario; `power-loss` still overlaps with them.

## Review of the simulator's changes from 9bd625d9 to 69e044ac

A model that wrote none of them read the changes of `power_cut.rs`, `degraded.rs`, `clones.rs`, `hosts.rs` and the planted bugs. The verdicts are model-labelled. Of the planted bugs, it ran only the restored one.

| change | verdict |
| --- | --- |
| `try_read` after a power cut | Stricter. Every read-only volume with too few assignments was excused. Now it must serve a block without retained writes, as the fault model promises. A clone is still excused, as before |
| That check and `is_service_expected` count racks instead of nodes | Justified by the rule of two racks, but it was **not independent:** with the owner's `has_min_write_racks`, a count that is too low excused its own outage. They now count the racks of the simulated nodes |
| A quarter of the clones are from before format 7 | As strict. No check changes, and no random number is drawn. The former kind of clone gets a quarter of its former runs |
| `is_final_position_void` accepted `NewerReplicaFound` | **Too wide.** Any waiver sufficed, even an ended one or one of a node that is no member, and the named replica needed no later write. That close disconnects the clients. The exemption is deleted |
| `interrupted-takeover-closes-connections` was deleted with its line | **Restored** on the present code. `connections-closed-with-ownership` now closes the connections after every owner, so any takeover catches it, and none tested a takeover that is fenced before its proof. `no_guest_reaches_a_volume_that_it_has_lost` catches the restored bug |
| The other changed planted bugs | Each plants the same fault in the moved or renamed code |

## Review of the changed checks after 69e044ac

A model that wrote none of them read them. The verdicts are model-labelled.

| change | verdict |
| --- | --- |
| The nodes' queues were switched off in most profiles after two seeds had failed with them | Weaker. Every profile now runs with queues from `FIRST_QUEUE_SEED` on, and the failures are among the [open seeds](open-seeds.md) |
| Any error of a clone's parent excused a conflict mark | Too wide. The parent must now have reported that block as lost |
| The modelled operator promotes if every usable member is past the record's final position | Weaker, and repaired since. It trusted the record, so the oracle now requires a reason for each final position: a release after the last write, or a client's read and a replica that showed that owner exactly this position |
| `partial_write_that_needs_a_paused_member_does_not_block_later_writes` awaits the partial write's error first | **Weaker, and not repaired.** A later write now passes the partial one, and gets the paused member ejected |
| Seed 810000730 became a scripted scenario | The seed itself no longer runs |
| A read's check skips the members below the record's required position, and passes if it skips all | Weaker, and repaired since. It now requires holders in two of the simulated racks |
| `FalseQuarantine` accepts a skipped target without a write past the fork, also after an exact proof | Weaker, and repaired since. It now needs a streamed write past the fork, and too few members that have kept running |
| No test sweeps the seeds with queues in the other profiles | Repaired since: `promises_hold_with_the_nodes_queues_in_every_mode` runs 40 in each of 40 modes |
| `successive_takeovers_finish_although_each_load_of_retained_writes_is_slow` lets its owner stay until the load ends | **Weaker, and not repaired.** No case crashes that owner |
| The bulk writer that keeps to its rate offers 400 writes/s instead of 60 | The former load is a case again, with the opposite assertion: a rate binds only a saturated volume |
| The pacer's model has reports in its former cases | **Weaker, and not repaired.** One case runs without them |
| Two tests of a migration's destination now have an incoming front end | Weaker, and repaired since: one case boots a guest there without one |
| The removed exemption for `NewerReplicaFound`, the order of reads, the racks' count, the new planted bugs | Stricter |
| The changed set-up of three storage tests, and of the tests of forwarders and rollbacks | As strict |

## Review of the changed checks after dced0a86

A model that wrote none of them read them, up to 4551210f. The verdicts are model-labelled. That model's [own changes](needless-exemptions.md) are judged at the end of this section.

| change | verdict |
| --- | --- |
| The fault runner's checker reports a torn write, since 9bd625d9 | Stricter. A read of another sector can only move a write's end earlier, and every former violation keeps its kind |
| `may_mark_unset_block` needs a block that the parent has lost, and a client's write of zeros | Stricter than any error of the parent |
| It then accepted every mark on a clone that has had a snapshot, if the block was ever lost | **Too wide, and narrowed.** A repaired block stayed excused, and the mark then excused its failed reads. The node must now lack readable data, and the parent's loss needs a write of zeros again |
| `check_confirmation` accepts one history if all members have answered, and no answer names the other nodes | Wider, and accepted. It derives that from the answers, and `confirmation-ignores-copy-targets` is caught |
| A block that was written after the final position is not provably current, and a read's check skips a member that is resynced down to that position | Corrections. Those writes are no part of the history, and that member is no source |
| `power-cut` reads no block with a pending write | As strict, unless every tracked block has one. That read waits by design |
| The modelled operator removes the former disks that a degraded volume's status names | **Wider, and accepted.** It excuses a real wait, but only for a replaced disk under an unconfirmed record |
| The modelled operator promotes if a member has lost its data, and too few others are outside a resync | **Wider, and accepted.** The oracle's own state decides, and no complete replicas remain for a proof. No scenario shows that this wait is necessary |
| The operator deletes an unfinished clone's snapshots after a failed final write, which must then succeed | Stricter. That failure counted as service, and a lost pool no longer permits a deletion |
| The checks of the final position, of two racks, and of a stream past the fork | Stricter |
| `lost_pool_block_is_not_reused_...` now has an absent replica | The former case asserted the wait that was fixed, and has the opposite test |
| Two expected failures with pinned seeds became scenarios | As strict for their causes. The seeds no longer run |
| `full_import_that_a_crash_has_interrupted_...` tries its commands during the import, and not after the crash | **Slightly weaker.** Each must fail, but any message with "import" passes. The half after the rebuild is unchanged |
| `node_does_not_flood_a_member_that_had_no_leader_...` starts its measurement 12 requests later | **Weaker for a short burst,** and stricter afterwards: the rate's limit is the same, and the failed calls have a new one |
| The tests of a migration wait for the record instead of a cleared marker, and two expected failures pass with an incoming process | As strict. Their former cases, or those that remain wrong, are expected failures |
| `guest_behind_a_restarted_forwarder_...` passes for recognized forwarders | As strict. The other case stays an expected failure |
| The other changed tests: alerts, group snapshots, unlisted readers, elections, idle majorities, streamed reads and foreign writes | As strict or stricter |
| The fault model limits P3 to the live volume, P5 to blocks without a conflict, and availability to `min_write_replicas` below 3. P4 excepts writes in flight | Weaker words for unchanged behaviour, which other pages already stated |
| The fault model lists a repeated write on a shared volume, and a forwarded guest after its host's restart | **Open bugs, not limits of the protocol.** The first has an expected failure |
| A group's hold may last up to 1 s after an expired one, instead of 50 ms | A weaker promise, as the cost of a fix |

Sixteen of the new or changed planted bugs, and two of the waivers, were switched on one at a time at 29d4883a. Scenarios caught 17.
The scenarios of attachments and rebuilds missed `rebuild-trusts-erased-label`, for which 0600c6a1 has added a test. `bitmap-read-before-stream-start` was only read.

A second model, which wrote none of them, read those changes and all others from 4551210f to 07c0c8bb. It ran no seeds and no planted bugs, and its verdicts are model-labelled too.

| change | verdict |
| --- | --- |
| `check_confirmation` accepts one history under a waiver | **Weaker, and wider than its reason.** Any waiver in force enables it, and it then asks only for the members' histories: not for an assigned node that is neither a member nor waived, and for none if all members are waived. It takes the waiver's validity from the product's `list_waived_nodes`. Its test covers a member that is not waived, and a restart of etcd |
| `power-cut` applies the plan with one history, and `reverts` checks the service between reverts | Stricter. Both cases were skipped |
| A group is checked from a revert that precedes it | **Weaker, as a correction.** The snapshot rightly has the restored writes. It covers every revert before `Ready`, not only one in a rebuilt record, and a scenario shows the case |
| `power-cut` reads no block that the parent has lost | As strict. Only the choice of the fallback block changes, and the read must still succeed |
| `may_mark_unset_block` | Stricter than at 4551210f: both alternatives have gained a condition |
| `SetWritesHung`, and `restored_entry_is_durable_before_the_resync` | Stricter. The sources must answer a read, and the target must keep its old position |
| `node_does_not_flood_a_member_that_has_no_quorum` starts its measurement 12 requests later | **Weaker for a short burst,** like its sibling above. The rate's limit is the same, and the failed calls have a new one |
| Block status has left `abandoned_write_does_not_replace_...` | As strict. Two tests require the block to be reported as data, and the read's case is unchanged |
| `volume_that_fits_on_no_node_...` has 9 tenants of 34 MiB | As strict. It must still exceed the calculated free space by 5 MiB |
| `ejected_replica_on_a_slow_disk_...` has two more cases, and the snapshot tests use the newest format's area | Stricter, and a correction of the addresses |
| The fault model orders a failed write only from the gateway's report or the connection's end | **A weaker promise, for an open bug.** `write_in_the_socket_of_a_stalled_connection_replaces_no_later_write` is its expected failure |
| The fault model's waits after a release, and for a read-only volume's last blocks | Stricter. Each allows fewer waits |

The first model also read the others' changes from 4551210f to 31dedf9e, and reached the same verdicts. The last of them only add four expected failures.

The waiver's clause in `check_confirmation` now needs at least one history. It still ignores an assigned node outside the head. Requiring a history of that node too failed seed 296 of `power-cut`, where it had answered as blank, which the product accepts by design. The check should require its answer.

`rotation_after_a_rebuild_waits_for_the_certificate_of_a_disconnected_tls_guest` failed once. It killed its last guest as soon as that had started, and the gateway released the volume 5 ms after it became writable. A gateway records only the certificates of open connections, so the refusal stayed. The test now keeps that guest running, with the same assertions, and the race is a known issue. No second reader has checked this change.
