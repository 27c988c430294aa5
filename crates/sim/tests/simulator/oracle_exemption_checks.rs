//! Each exemption for data that is given up or destroyed, beside a counterexample that must fail.

use mirrorvol_core::{
    block::{BlockHasher, Blocks, Extent},
    coordinator::{IoReply, RequestId},
    message::{OwnerReply, OwnerRequest, SessionId},
    rebuild::RebuildRefusal,
    replica::{Content, Replica, ReplicaRecord, ReplicaSummary, Write},
    snapshot::Snapshot,
    store::{LogIndex, Store},
};
use mirrorvol_sim::{
    cluster::Process,
    content::Stamp,
    naming::NodeIndex,
    observed_store::StoreChange,
    oracle::{Operation, OperationKind, OwnerKnowledge},
    simulation::{Corruption, Fault},
    violation::Check,
};
use mirrorvol_storage::FileId;

use crate::script::{A, B, BLOCKS, C, SECOND, Script, get_owner_request};

/// Returns the first check that fails within 20 s.
fn find_failed_check(script: &mut Script) -> Option<Check> {
    let limit = script.simulation.get_time() + 20 * SECOND;
    loop {
        match script.simulation.run_step(limit) {
            Ok(true) => {}
            result => return result.err().map(|violation| violation.check),
        }
    }
}

/// Has the effect of `cluster recover --without GATEWAY`, which the oracle does not count as giving up any write.
fn remove_gateway(script: &mut Script) {
    script.update_record(|record| {
        record.membership.final_acked_position_generation = Some(record.get_head_id())
    });
}

/// A is promoted and wiped, and a rebuild selects the other history. Returns a stamp of `BLOCKS[0]`.
fn rebuild_without_promoted_member() -> (Script, Stamp) {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[A]);
    script.attach_writer();
    script.write_block(BLOCKS[1]);
    script.release_writer();
    script.simulation.cluster.restore_record(0, backup);
    // A commit in a new epoch ends the effects of the restore.
    script.update_record(|record| record.membership.epoch += 2);
    script.start_nodes(&[A]);
    script.cut_power(&[B, C]);
    script.force_promote(A);
    script.run_for(SECOND);
    script.abandon_writer();
    script.inject_fault(Fault::WipeDisk(A));
    script.start_nodes(&[A, B, C]);
    script.simulation.cluster.finish_rebuild();
    let rebuilt = script.simulation.cluster.derive_record_of_node(&[A], B).unwrap();
    script.update_record(|record| *record = rebuilt);
    // One of the two owners loses the acquisition.
    (0..2).for_each(|_| script.attach_writer());
    (script, stamp)
}

#[test]
fn rebuilt_head_replaces_no_promotion_unless_the_operator_names_its_member() {
    let (mut script, _) = rebuild_without_promoted_member();
    script.simulation.cluster.get_oracle_mut(0).record_lost_nodes(&[B]);
    assert_eq!(find_failed_check(&mut script), Some(Check::LostWrite));
}

#[test]
fn rebuilt_head_may_replace_a_promotion_whose_member_was_given_up() {
    let (mut script, stamp) = rebuild_without_promoted_member();
    script.simulation.cluster.get_oracle_mut(0).record_lost_nodes(&[A]);
    script.run_for(20 * SECOND);
    script.host = script.simulation.cluster.find_owner(0).unwrap();
    script.write_block(BLOCKS[1]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

/// From seed 150012859. Both members of the head are wiped, and C has only prepared a sibling of that
/// head, from which a rebuild continues. Returns the check that fails.
fn continue_from_sibling(named_nodes: &[NodeIndex]) -> Option<Check> {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A]), Some(OwnerRequest::Prepare(_)))
    });
    script.attach_writer();
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.cut_power(&[C]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.release_writer();
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::WipeDisk(node)));
    script.start_nodes(&[A, B, C]);

    let result = script.simulation.cluster.derive_record_of_node(&[A, B], C);
    let Err(RebuildRefusal::UnfencedOwner { epoch }) = result else { panic!("{result:?}") };
    script.simulation.cluster.send_fences(7, epoch);
    script.run_for(SECOND);
    let rebuilt = script.simulation.cluster.derive_record_of_node(&[A, B], C).unwrap();
    script.simulation.cluster.get_oracle_mut(0).record_lost_nodes(named_nodes);
    let result = script.simulation.update_record(0, "rebuild", |record| *record = rebuilt);
    result.err().map(|violation| violation.check)
}

#[test]
fn rebuild_continues_from_a_sibling_only_if_the_operator_names_every_member_of_the_head() {
    assert_eq!(continue_from_sibling(&[A]), Some(Check::LostWrite));
    assert_eq!(continue_from_sibling(&[A, B]), None);
}

/// From seed 132104973. Every member is rolled back to the head's parent, from which a rebuild
/// continues. Returns the check that fails.
fn continue_from_parent(has_head_write: bool, is_parent_kept: bool) -> Option<Check> {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    let backup = script.simulation.cluster.read_record(0);
    let parent_id = backup.record.get_head_id();
    script.simulation.cluster.restore_record(0, backup);
    // A commit in a new epoch ends the effects of the restore.
    script.update_record(|record| record.membership.epoch += 2);
    [A, B, C].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    script.attach_writer();
    script.wait_until("the next generation", |it| it.get_record().get_head_id() != parent_id);
    if has_head_write {
        script.write_block(BLOCKS[1]);
    }
    script.abandon_writer();
    [A, B, C].into_iter().for_each(|node| script.inject_fault(Fault::RestoreDisk(node)));
    script.start_nodes(&[A, B, C]);
    script.simulation.cluster.finish_rebuild();
    let mut rebuilt = script.simulation.cluster.derive_record_of_node(&[], A).unwrap();
    rebuilt.membership.final_acked_position_generation = Some(parent_id);
    if is_parent_kept {
        script.simulation.cluster.get_oracle_mut(0).record_kept_generations(&[parent_id]);
    }
    script.update_record(|record| *record = rebuilt);
    (0..2).for_each(|_| script.attach_writer());
    find_failed_check(&mut script)
}

#[test]
fn kept_parent_replaces_only_a_head_without_writes() {
    assert_eq!(continue_from_parent(false, true), None);
    assert_eq!(continue_from_parent(false, false), Some(Check::LostWrite));
    assert_eq!(continue_from_parent(true, true), Some(Check::LostWrite));
}

/// C and then A are promoted, and A is wiped. B still has a write that C lacks, and a rebuild
/// continues from C. Returns the check that fails.
fn continue_from_diverged_history(is_history_kept: bool) -> Option<Check> {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(BLOCKS[0]);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    let backup = script.simulation.cluster.read_record(0);
    for (node, epoch_step) in [(C, 2), (A, 4)] {
        script.simulation.cluster.restore_record(0, backup.clone());
        script.update_record(|record| record.membership.epoch += epoch_step);
        script.cut_power(&[A, B, C]);
        script.start_nodes(&[node]);
        script.force_promote(node);
        script.run_for(SECOND);
        // The history's last generation is then no promotion.
        script.abandon_writer();
        script.attach_writer();
        script.run_for(SECOND);
        script.abandon_writer();
    }
    script.inject_fault(Fault::WipeDisk(A));
    script.start_nodes(&[A, B, C]);
    script.simulation.cluster.finish_rebuild();
    let rebuilt = script.simulation.cluster.derive_record_of_node(&[A], C).unwrap();
    let oracle = script.simulation.cluster.get_oracle_mut(0);
    oracle.record_lost_nodes(&[A]);
    if is_history_kept {
        oracle.record_kept_generations(&[rebuilt.get_head_id()]);
    }
    script.update_record(|record| *record = rebuilt);
    (0..2).for_each(|_| script.attach_writer());
    find_failed_check(&mut script)
}

#[test]
fn rebuild_gives_up_a_diverged_copy_only_if_the_operator_keeps_the_other_history() {
    assert_eq!(continue_from_diverged_history(false), Some(Check::LostWrite));
    assert_eq!(continue_from_diverged_history(true), None);
}

/// Only A has the last write, and a new owner starts without it. Returns the stamp before that write.
fn start_without_removed_node(is_removed_before_write: bool) -> (Script, Stamp) {
    let mut script = Script::start_with(1, 1, 3);
    let stamp = script.write_block(BLOCKS[0]);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[B, C]);
    script.run_for(SECOND);
    script.simulation.cluster.get_oracle_mut(0).set_node_removal(A, is_removed_before_write);
    script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.cut_power(&[A]);
    script.remove_node(A);
    if !is_removed_before_write {
        script.simulation.cluster.get_oracle_mut(0).set_node_removal(A, true);
    }
    script.start_nodes(&[B, C]);
    // The result of a rebuild that gives up A while it is down.
    script.simulation.cluster.restore_record(0, backup);
    script.simulation.cluster.finish_rebuild();
    script.remove_node(A);
    remove_gateway(&mut script);
    script.start_nodes(&[A]);
    script.attach_writer();
    (script, stamp)
}

#[test]
fn removed_node_that_restarts_holds_no_intact_copy() {
    let (mut script, stamp) = start_without_removed_node(false);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn removal_gives_up_no_later_write() {
    let (mut script, _) = start_without_removed_node(true);
    assert_eq!(find_failed_check(&mut script), Some(Check::LostWrite));
}

#[test]
fn old_image_may_return_an_overwritten_write_of_a_discarded_history() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    script.inject_fault(Fault::ShutDownNode(A));
    script.inject_fault(Fault::BackUpDisk(A));
    script.start_nodes(&[A]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.release_writer();
    script.inject_fault(Fault::ShutDownNode(A));
    script.start_nodes(&[A, C]);
    script.force_promote(C);
    script.discard_quarantined(&[A, B]);
    script.wait_until("the discard", |script| !script.get_summary(A).is_quarantined);
    script.abandon_writer();
    script.run_for(SECOND);
    let id = script.get_record().volume.id;
    script.inject_fault(Fault::RestoreFiles(A, vec![FileId::Image(id), FileId::Table(id)]));
    script.start_nodes(&[A]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
}

/// The first write belongs to the discarded history and to the kept one. A second promotion lacks it.
#[test]
fn discard_gives_up_no_write_of_the_kept_history() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::BackUpDisk(C));
    script.write_block(BLOCKS[0]);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[1]);
    script.release_writer();
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.discard_quarantined(&[A, B]);
    script.wait_until_in_sync(&[A, B, C]);
    script.release_writer();
    script.restart_from_backup(C);
    script.cut_off_host(script.host + 1, &[Process::Node(A)]);
    script.force_promote(C);

    let (mut replica, generation) =
        (script.get_replica(A).clone(), Some(script.get_record().get_head_id()));
    let record = ReplicaRecord::BeginResync { stream_start: Default::default(), generation };
    replica.apply_record(&record);
    let (volume, index) = (replica.volume.id, LogIndex(u64::MAX));
    let change = StoreChange { volume, index, record: Some(record), replica: Some(replica) };
    let result = script.simulation.cluster.get_oracle_mut(0).check_change(A, change);
    assert_eq!(result.err().map(|it| it.check), Some(Check::SilentDiscard));
}

#[test]
fn lost_pool_block_explains_only_its_own_block_of_earlier_snapshots() {
    let mut script = Script::start_with_snapshot();
    (0..2).for_each(|block| _ = script.write_block(block));
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    let address = script.get_first_saved_block();
    script.corrupt_copies(&[A, B, C].map(|node| (node, address)), Corruption::DataBit);
    let oracle = script.simulation.cluster.get_oracle(0);
    let actual = [(0, 0), (0, 1), (1, 0)]
        .map(|(index, block)| oracle.may_lose_snapshot_block(script.get_snapshot(index).id, block));
    assert_eq!(actual, [true, false, false]);
}

/// A and C store an unacknowledged write. A is promoted, and is wiped during the resync of C. etcd is
/// restored and rebuilt. Returns the stamps of the two acknowledged writes to `BLOCKS[0]`.
fn rebuild_during_copy_of_lost_promotion() -> (Script, [Stamp; 2]) {
    let mut script = Script::start_with(1, 1, 3);
    let stamps = [(); 2].map(|()| script.write_block(BLOCKS[0]));
    let backup = script.simulation.cluster.read_record(0);
    script.hold_writes([(B, script.get_summary(B).sequence)]);
    script.submit_write(BLOCKS[0]);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.hold_messages(|channel, _| channel.get_ends() == (Process::Node(C), Process::Node(A)));
    script.cut_off_host(script.host + 1, &[Process::Node(B)]);
    script.force_promote(A);
    script.wait_until("the resync", |script| script.get_summary(C).resync_epoch.is_some());
    script.run_for(SECOND / 10);
    script.inject_fault(Fault::WipeDisk(A));
    script.abandon_writer();
    script.start_nodes(&[A]);
    script.run_for(SECOND);
    script.simulation.cluster.restore_record(0, backup);
    script.simulation.cluster.finish_rebuild();
    let rebuilt = script.simulation.cluster.derive_record_of_node(&[A], B).unwrap();
    script.update_record(|record| *record = rebuilt);
    (script, stamps)
}

#[test]
fn reset_after_a_lost_promotion_acknowledges_no_write_that_the_members_lack() {
    let (mut script, [_, kept]) = rebuild_during_copy_of_lost_promotion();
    script.attach_writer();
    script.wait_until_quarantined(&[C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(kept));
}

/// Returns the check that fails if an owner whose only answer is `summary` from C reads `stamp`.
fn forge_read_after_answer(
    script: &Script,
    summary: ReplicaSummary,
    stamp: Stamp,
) -> Option<Check> {
    let (mut oracle, mut record) =
        (script.simulation.cluster.get_oracle(0).clone(), script.get_record().clone());
    record.membership.acked_position = Default::default();
    let (mut knowledge, session) = (OwnerKnowledge::default(), SessionId::default());
    let (volume, label, epoch) =
        (record.volume, script.get_replica(C).label.clone(), record.membership.epoch);
    knowledge.record_request(
        C,
        session,
        &OwnerRequest::Open { volume, label, epoch, intact_snapshots: None },
    );
    let reply = OwnerReply::Opened {
        member: record.membership.head.as_ref().unwrap().members[C].clone(),
        summary: summary.into(),
        stream_sequence: Default::default(),
        is_full: false,
    };
    knowledge.record_reply(&oracle, C, session, &reply);
    oracle.record_proof(&mut knowledge, &record, record.get_head_id(), &[]);
    let read = Operation::from_block(OperationKind::Read, BLOCKS[0]);
    let result = Ok(IoReply::Data(vec![stamp.encode_sectors(read.sectors.clone())]));
    let id = RequestId { client: 0, tag: oracle.start_request(read, epoch).0 };
    oracle.check_reply(&knowledge, id, &result).err().map(|violation| violation.check)
}

#[test]
fn copy_of_a_lost_promotion_remains_a_trace_of_its_acknowledged_writes() {
    let (mut script, [replaced, kept]) = rebuild_during_copy_of_lost_promotion();
    script.inject_fault(Fault::WipeDisk(B));
    let mut summary = script.get_summary(C).clone();
    assert_eq!(forge_read_after_answer(&script, summary.clone(), kept), None);
    assert_eq!(forge_read_after_answer(&script, summary.clone(), replaced), Some(Check::StaleRead));

    // The position of a resync within the adopted head is a trace too.
    summary.stream_generation = Some(script.get_record().get_head_id());
    assert_eq!(forge_read_after_answer(&script, summary, kept), Some(Check::StaleRead));
}

/// The owner crashes during a creation. A and B have stored `write_count` of its writes: the header,
/// the directory's copy and the directory. C has stored all, and is wiped.
fn interrupt_creation(write_count: u64) -> Script {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot_deletion("first");
    script.wait_for_snapshot_count(0);
    script.run_for(SECOND);
    let sequence = script.get_summary(A).sequence;
    script.hold_writes([A, B].map(|node| (node, sequence + write_count)));
    script.request_snapshot("second");
    script.run_for(SECOND / 100);
    assert_eq!(script.get_summary(C).sequence, sequence + 3);
    script.abandon_writer();
    script.inject_fault(Fault::WipeDisk(C));
    script.run_for(60 * SECOND);
    script
}

fn corrupt_directory(script: &mut Script) {
    let (block, corruption) = (script.get_area().get_directory_block(), Corruption::DataBit);
    for node in [A, B] {
        script.inject_fault(Fault::CorruptBlock { node, volume: 0, block, corruption });
    }
}

#[test]
fn copy_of_a_lost_directory_completes_an_interrupted_creation() {
    let mut script = interrupt_creation(2);
    let epoch = script.get_record().membership.epoch;
    corrupt_directory(&mut script);
    script.attach_writer();
    script.wait_for_snapshot_count(1);
    assert_eq!(script.get_snapshot(0).epoch, epoch);
    script.write_block(0);
    assert_eq!(script.read_first_snapshot(None), Ok(()));
    assert_eq!(script.simulation.cluster.get_oracle(0).check_snapshot_list(), Ok(()));
}

/// Returns the check that fails if the record lists the snapshot `id`.
fn forge_list(script: &Script, snapshot: Snapshot) -> Option<Check> {
    let (mut oracle, mut record) =
        (script.simulation.cluster.get_oracle(0).clone(), script.get_record().clone());
    record.snapshots.published = vec![snapshot];
    let result = oracle.check_record(&record).and_then(|()| oracle.check_snapshot_list());
    result.err().map(|violation| violation.check)
}

/// Returns the snapshot of `interrupt_creation`, whose id is the same in every run.
fn complete_creation() -> Snapshot {
    let mut script = interrupt_creation(3);
    script.attach_writer();
    script.wait_for_snapshot_count(1);
    script.get_snapshot(0)
}

#[test]
fn creation_by_the_copy_needs_that_write_and_an_unreadable_directory() {
    let failure = Some(Check::WrongSnapshot);
    for (write_count, is_corrupt, expected) in
        [(2, true, None), (2, false, failure), (1, true, failure)]
    {
        let mut script = interrupt_creation(write_count);
        if is_corrupt {
            corrupt_directory(&mut script);
        }
        script.update_record(|record| record.snapshots.requests.clear());
        script.attach_writer();
        script.wait_until_in_sync(&[A, B]);
        let actual = forge_list(&script, complete_creation());
        assert_eq!(actual, expected, "write_count={write_count}, is_corrupt={is_corrupt}");
    }
}

#[test]
fn snapshot_that_its_copy_has_created_holds_no_later_write() {
    let mut script = interrupt_creation(2);
    corrupt_directory(&mut script);
    script.attach_writer();
    let stamp = script.write_block(0);
    let data = stamp.encode_sectors(Operation::from_block(OperationKind::Read, 0).sectors);
    let oracle = script.simulation.cluster.get_oracle_mut(0);
    let result = oracle.check_snapshot_read(&complete_creation(), Extent::from_block(0), &data);
    assert_eq!(result.err().map(|it| it.check), Some(Check::WrongSnapshot));
}

/// Stores a write of `stamp` to `BLOCKS[0]` on `node`, although no owner has sent it.
fn append_forged_write(script: &mut Script, node: NodeIndex, stamp: Stamp) {
    let mut replica = script.get_replica(node).clone();
    let Replica { volume, summary, .. } = replica.clone();
    let data = stamp.encode_sectors(Operation::from_block(OperationKind::Write, BLOCKS[0]).sectors);
    let blocks = Blocks::from_data(&BlockHasher::new(volume.checksum_key), BLOCKS[0], data);
    let write = Write {
        sequence: summary.sequence.get_next(),
        extent: Extent::from_block(BLOCKS[0]),
        content: Content::Data(blocks),
    };
    let record =
        ReplicaRecord::Write { write: write.into(), acked_sequence: summary.acked_sequence };
    replica.apply_record(&record);
    let cluster = &mut script.simulation.cluster;
    let store = cluster.get_store_mut(node).unwrap();
    store.append_record(volume.id, record.clone());
    let index = store.get_appended_index();
    let change =
        StoreChange { volume: volume.id, index, record: Some(record), replica: Some(replica) };
    cluster.get_oracle_mut(0).check_change(node, change).unwrap();
}

/// Only A stores a write to `BLOCKS[0]`. C is promoted and wiped, and a rebuild gives it up. That write
/// has the stamp that `prepare` returns, or else is a new request.
fn adopt_write_after_lost_promotion(
    prepare: impl FnOnce(&mut Script) -> Option<Stamp>,
) -> Option<Check> {
    let mut script = Script::start_with(1, 1, 3);
    let forged_stamp = prepare(&mut script);
    let (backup, sequence) =
        (script.simulation.cluster.read_record(0), script.get_summary(B).sequence);
    script.hold_writes([(B, sequence), (C, sequence)]);
    match forged_stamp {
        Some(stamp) => append_forged_write(&mut script, A, stamp),
        None => _ = script.submit_write(BLOCKS[0]),
    }
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.cut_off_host(script.host + 1, &[A, B].map(Process::Node));
    script.force_promote(C);
    script.run_for(SECOND / 10);
    script.abandon_writer();
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[C]);
    script.simulation.cluster.restore_record(0, backup);
    script.simulation.cluster.finish_rebuild();
    let rebuilt = script.simulation.cluster.derive_record(&[C]).unwrap();
    script.update_record(|record| *record = rebuilt);
    script.attach_writer();
    find_failed_check(&mut script)
}

#[test]
fn reset_may_adopt_a_later_write_than_an_intact_replica_holds() {
    let actual = adopt_write_after_lost_promotion(|script| {
        script.write_block(BLOCKS[0]);
        None
    });
    assert_eq!(actual, None);
}

#[test]
fn reset_adopts_no_older_request_than_an_intact_replica_holds() {
    let actual = adopt_write_after_lost_promotion(|script| {
        let [older, _] = [(); 2].map(|()| script.write_block(BLOCKS[0]));
        Some(older)
    });
    assert_eq!(actual, Some(Check::LostWrite));
}

#[test]
fn reset_adopts_no_later_request_whose_history_lacks_an_intact_write() {
    let (mut script, _) = start_without_removed_node(true);
    let stamp = Stamp::from_request(script.submit_write(BLOCKS[1]));
    append_forged_write(&mut script, B, stamp);
    assert_eq!(find_failed_check(&mut script), Some(Check::LostWrite));
}

/// Every member is rolled back, and the client moves to another gateway.
#[test]
fn rollback_is_not_excused_while_the_owner_that_acknowledged_the_write_runs() {
    for (has_crashed, expected) in [(true, None), (false, Some(Check::LostWrite))] {
        let mut script = Script::start(1);
        [A, B, C].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
        script.write_block(BLOCKS[0]);
        script.inject_fault(match has_crashed {
            true => Fault::CrashHost(script.host),
            false => Fault::SetPaused(Process::Host(script.host), true),
        });
        [A, B, C].into_iter().for_each(|node| script.restart_from_backup(node));
        remove_gateway(&mut script);
        script.attach_writer();
        assert_eq!(find_failed_check(&mut script), expected, "has_crashed={has_crashed}");
    }
}

/// The answer of A precedes its promotion, so no answer names the head when the owner adopts it.
#[test]
fn rollback_of_a_promoted_replica_excuses_no_write_before_the_promotion() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    script.force_promote(A);
    script.inject_fault(Fault::BackUpDisk(A));
    script.cut_off_host(script.host, &[Process::Node(A)]);
    script.restart_from_backup(A);
    script.run_for(SECOND / 100);
    script.reconnect_host(script.host, &[Process::Node(A)]);
    assert!(!script.simulation.cluster.get_oracle(0).has_reached_limit(), "the oracle was reset");
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}
