//! A copy of the oracle gets forged results, which it must reject unless a fault explains them.

use mirrorvol_core::{
    bitmap::BlockSet,
    block::Extent,
    continuity::Term,
    coordinator::{IoError, IoReply, RequestId},
};
use mirrorvol_sim::{
    cluster::Process,
    content::Stamp,
    oracle::{Operation, OperationKind, OwnerKnowledge, ReplicaSnapshot},
    simulation::{Corruption, Fault},
    violation::Check,
};

use crate::script::{A, B, BLOCKS, C, LONG_RUN_BLOCKS, SECOND, Script};

/// Returns the check that fails if the owner answers a request for `block` with `result`.
fn forge_reply(
    script: &Script,
    kind: OperationKind,
    block: u64,
    result: Result<IoReply, IoError>,
) -> Option<Check> {
    let mut oracle = script.simulation.cluster.get_oracle(0).clone();
    let (tag, _) = oracle
        .start_request(Operation::from_block(kind, block), script.get_record().membership.epoch);
    let (knowledge, id) = (OwnerKnowledge::default(), RequestId { client: 0, tag });
    oracle.check_reply(&knowledge, id, &result).err().map(|violation| violation.check)
}

fn forge_read(script: &Script, block: u64, stamp: Stamp) -> Option<Check> {
    let data = stamp.encode_sectors(Operation::from_block(OperationKind::Read, block).sectors);
    forge_reply(script, OperationKind::Read, block, Ok(IoReply::Data(vec![data])))
}

#[test]
fn exemption_covers_only_the_erased_writes() {
    let mut script = Script::start(1);
    let [replaced, kept] = [(); 2].map(|()| script.write_block(BLOCKS[0]));
    [A, B, C].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    let erased = script.write_block(BLOCKS[0]);
    script.crash_writer();
    [A, B, C].into_iter().for_each(|node| script.restart_from_backup(node));
    assert_eq!(forge_read(&script, BLOCKS[0], kept), Some(Check::StaleRead));

    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], kept)]);
    assert_eq!(forge_read(&script, BLOCKS[0], kept), None);
    assert_eq!(forge_read(&script, BLOCKS[0], replaced), Some(Check::StaleRead));

    script.write_block(BLOCKS[0]);
    for stamp in [kept, erased] {
        assert_eq!(forge_read(&script, BLOCKS[0], stamp), Some(Check::StaleRead));
    }
}

#[test]
fn lack_of_space_needs_a_refusal_during_the_request() {
    let mut script = Script::start(1);
    let forge_write = |script: &Script| {
        forge_reply(script, OperationKind::Write, BLOCKS[0], Err(IoError::NoSpace))
    };
    assert_eq!(forge_write(&script), Some(Check::UnexpectedError));

    for available_bytes in [0, u64::MAX] {
        for node in [A, B, C] {
            script.inject_fault(Fault::SetAvailableBytes(node, available_bytes));
            script.simulation.measure_space(node).unwrap();
        }
        script.run_for(SECOND);
        let id = script.submit_write(BLOCKS[1]);
        assert_eq!(script.wait_for_acknowledgement(id), available_bytes > 0);
    }
    assert_eq!(forge_write(&script), Some(Check::UnexpectedError));
}

#[test]
fn corrupt_checksum_explains_only_the_blocks_of_its_page() {
    let mut script = Script::start(1);
    for node in [A, B, C] {
        let (volume, block, corruption) = (0, BLOCKS[0], Corruption::ChecksumBit);
        script.inject_fault(Fault::CorruptBlock { node, volume, block, corruption });
    }
    let forge_error = |read_block, block| {
        forge_reply(&script, OperationKind::Read, read_block, Err(IoError::Corrupt { block }))
    };
    assert_eq!(forge_error(BLOCKS[0], BLOCKS[0]), None);
    assert_eq!(forge_error(BLOCKS[1], BLOCKS[1]), Some(Check::UnexpectedError));
    assert_eq!(forge_error(BLOCKS[1], BLOCKS[0]), Some(Check::UnexpectedError));
}

#[test]
fn corrupt_block_explains_no_damaged_recovery_and_no_other_node() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    let (node, volume, block, corruption) = (A, 0, BLOCKS[0], Corruption::DataBit);
    script.inject_fault(Fault::CorruptBlock { node, volume, block, corruption });
    let forge_recovery = |node, is_damaged| {
        let mut oracle = script.simulation.cluster.get_oracle(0).clone();
        let (mut replica, layout) = (script.get_replica(node).clone(), oracle.get_layout());
        let mut image = layout.create_image();
        layout.fill_extent(&mut image, Extent::from_block(block), Stamp::UNREADABLE);
        replica.summary.is_damaged = is_damaged;
        let result =
            oracle.check_recovery(node, u64::MAX, Some(ReplicaSnapshot { replica, image }));
        result.err().map(|violation| violation.check)
    };
    assert_eq!(forge_recovery(A, false), None);
    assert_eq!(forge_recovery(A, true), Some(Check::LostDurableState));
    assert_eq!(forge_recovery(B, false), Some(Check::LostDurableState));
}

#[test]
fn untracked_block_in_a_diff_needs_a_loss_and_a_write() {
    let [intact_block, unwritten_block, written_block] = [0, 1, 2].map(|it| LONG_RUN_BLOCKS + it);
    let mut script = Script::start_with_snapshot();
    for node in [A, B, C] {
        for block in [unwritten_block, written_block] {
            let (volume, corruption) = (0, Corruption::DataBit);
            script.inject_fault(Fault::CorruptBlock { node, volume, block, corruption });
        }
    }
    for block in [intact_block, written_block] {
        let kind = OperationKind::WriteZeros { keep_allocated: false };
        let id = script.submit_operation(script.host, Operation::from_block(kind, block));
        assert!(script.wait_for_acknowledgement(id));
    }
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    let forge_diff = |block| {
        let (published, mut found) =
            (&script.get_record().snapshots.published, BlockSet::default());
        found.insert_range(block..block + 1);
        let oracle = script.simulation.cluster.get_oracle(0);
        let result = oracle.check_snapshot_scan(published[0].id, Some(published[1].id), &found);
        result.err().map(|violation| violation.check)
    };
    assert_eq!(forge_diff(written_block), None);
    assert_eq!(forge_diff(intact_block), Some(Check::WrongSnapshot));
    assert_eq!(forge_diff(unwritten_block), Some(Check::WrongSnapshot));
}

#[test]
fn deletion_request_in_an_outdated_record_explains_a_missing_snapshot() {
    let mut script = Script::start_with_snapshot();
    let backup = script.simulation.cluster.read_record(0);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.run_for(SECOND);
    let mut forged_record = script.get_record().clone();
    forged_record.snapshots.published.clear();
    let forge_list = |script: &Script| {
        let mut oracle = script.simulation.cluster.get_oracle(0).clone();
        oracle.check_record(&forged_record).unwrap();
        oracle.check_snapshot_list().err().map(|violation| violation.check)
    };
    script.simulation.cluster.restore_record(0, backup);
    assert_eq!(forge_list(&script), Some(Check::WrongSnapshot));

    script.request_snapshot_deletion("first");
    assert_eq!(forge_list(&script), None);
}

#[test]
fn confirmation_needs_the_histories_of_the_assigned_nodes() {
    let previous = Script::start(1).get_record().clone();
    let mut record = previous.clone();
    record.membership.confirmed_term = Term { rebuilt_at_ms: 0, raft_term: 3 };
    let result = OwnerKnowledge::default().check_confirmation(&previous, &record);
    assert_eq!(result.err().map(|it| it.check), Some(Check::StaleReplicaUsed));
}

#[test]
fn lost_block_needs_unrepaired_faults_on_all_members_at_once() {
    let (mut script, block) = (Script::start(1), BLOCKS[0]);
    let corrupt_block =
        |node| Fault::CorruptBlock { node, volume: 0, block, corruption: Corruption::DataBit };
    let forge_error = |script: &Script| {
        forge_reply(script, OperationKind::Read, block, Err(IoError::Corrupt { block }))
    };
    for node in [A, B, C] {
        script.inject_fault(corrupt_block(node));
        script.write_block(block);
    }
    for node in [A, B, C] {
        assert_eq!(forge_error(&script), Some(Check::UnexpectedError), "node={node}");
        script.inject_fault(corrupt_block(node));
    }
    assert_eq!(forge_error(&script), None);
}

/// Commits the generation that adds C, and acknowledges `write_count` writes before its activation.
/// Then B is lost, A is rolled back to before its `Prepare`, and etcd is restored and rebuilt.
fn rebuild_after_lost_prepare(write_count: usize) -> (Script, Stamp) {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.inject_fault(Fault::BackUpDisk(A));
    let backup = script.simulation.cluster.read_record(0);
    script.start_nodes(&[C]);
    script.wait_until("the commit", |script| script.count_members() == 3);
    script.hold_messages(|channel, _| channel.get_ends().0 == Process::Metadata);
    let stamps = Vec::from_iter((0..write_count).map(|_| script.write_block(BLOCKS[0])));
    script.abandon_writer();
    script.restart_from_backup(A);
    script.inject_fault(Fault::WipeDisk(B));
    script.start_nodes(&[B]);
    let epoch = script.get_record().membership.epoch.get_next();
    script.simulation.cluster.restore_record(0, backup);
    script.simulation.cluster.send_fences(0, epoch);
    script.run_for(SECOND);
    script.simulation.cluster.finish_rebuild();
    let rebuilt = script.simulation.cluster.derive_record(&[B]).unwrap();
    script.update_record(|record| *record = rebuilt);
    script.attach_writer();
    (script, stamps[write_count - 1])
}

#[test]
fn rebuilt_head_whose_last_member_is_below_the_acked_position_needs_a_promotion() {
    let (mut script, stamp) = rebuild_after_lost_prepare(2);
    script.assert_awaited(&[]);
    script.force_promote(C);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn joined_replica_supplies_the_last_write_of_a_rebuilt_head() {
    let (mut script, stamp) = rebuild_after_lost_prepare(1);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}
