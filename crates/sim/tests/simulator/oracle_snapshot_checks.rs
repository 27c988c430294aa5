//! Snapshots that several histories share, and what the oracle concludes about them.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::BLOCK_LENGTH,
    format::{ActiveFormat, Feature, Format},
    message::{PeerRequest, Request},
    snapshot::{GroupCreation, GroupPhase, SnapshotArea, SnapshotList},
};
use mirrorvol_sim::{
    cluster::{Message, Process, convert_to_clone, create_record},
    content::Layout,
    oracle::{Operation, OperationKind},
    simulation::{Corruption, Fault},
    violation::CheckResult,
};

use crate::script::{A, B, C, SECOND, Script};

const BLOCK_COUNT: u64 = 4 * REGION_BLOCKS;
const AREA: SnapshotArea =
    SnapshotArea { first_block: BLOCK_COUNT, end_block: 4 * BLOCK_COUNT, slot_count: 3 };

fn check_list(script: &Script) -> CheckResult {
    script.simulation.cluster.get_oracle(0).check_snapshot_list()
}

/// Starts C, whose resync then gets only the stream.
fn start_stalled_resync(script: &mut Script) {
    script.hold_messages(|_, message| {
        matches!(message, Message::Request(Request::Peer { body: PeerRequest::Pull { .. }, .. }))
    });
    script.start_nodes(&[C]);
    script.wait_until("the resync", |script| {
        script.simulation.cluster.get_replica(C, 0).is_some_and(|it| !it.summary.is_intact())
    });
}

/// C lists the second snapshot as damaged, in a write that has the sequence of its creation.
#[test]
fn oracle_takes_no_content_of_a_snapshot_from_another_history() {
    let mut record = create_record(0, BLOCK_COUNT * BLOCK_LENGTH, 1, &[A, B, C]);
    convert_to_clone(&mut record, BLOCK_COUNT * BLOCK_LENGTH, AREA);
    let mut script = Script::start_with_record(1, 3, record, Layout::new(0..3));
    script.simulation.parent.behavior.error_percent = 100;
    script.attach_writer();
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    script.wait_until_in_sync(&[A, B, C]);
    // After this failure, the oracle cannot tell the content of block 1 from a replica.
    let kind = OperationKind::WriteZeros { keep_allocated: false };
    let id = script.submit_operation(script.host, Operation::from_block(kind, 1));
    assert!(!script.wait_for_acknowledgement(id));
    script.simulation.parent.behavior.corrupt_block = Some(1);
    script.simulation.parent.behavior.error_percent = 0;
    script.write_block(0);
    script.run_for(60 * SECOND);

    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.write_block(0);
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    start_stalled_resync(&mut script);
    script.simulation.parent.behavior.corrupt_block = None;
    let stamp = script.write_block(1);
    script.wait_until("the stream", |script| script.get_stored_stamp(C, 1) == stamp);
    script.simulation.parent.behavior.error_percent = 100;

    let second_id = script.get_snapshot(1).id;
    script.cut_power(&[A, B]);
    script.abandon_writer();
    script.request_snapshot_deletion("first");
    script.force_promote(C);
    script.wait_for_snapshot_count(1);
    assert_eq!(script.simulation.cluster.get_oracle(0).get_snapshot_block(second_id, 1), None);
}

#[test]
fn oracle_counts_a_deletion_once_its_request_is_answered() {
    let check_return = |is_answered: bool| {
        let mut script = Script::start_with_snapshot();
        script.inject_fault(Fault::SetPaused(Process::Host(script.host), true));
        let SnapshotList { published, .. } = script.get_record().snapshots.clone();
        script.request_snapshot_deletion("first");
        script.update_record(|record| record.snapshots.published.clear());
        script.update_record(|record| record.snapshots.requests.retain(|_| !is_answered));
        script.update_record(|record| record.snapshots.published = published);
        check_list(&script).is_ok()
    };
    assert_eq!([false, true].map(check_return), [true, false]);
}

/// Stops before the commit of a group that has only this volume.
fn start_with_taken_group() -> (Script, GroupCreation) {
    let mut script = Script::start_with(1, 1, 3);
    let group_id =
        ActiveFormat::new(Format::NEWEST).gate_value(Feature::GroupSnapshots, 1).unwrap();
    let members = vec![(script.get_record().volume.id, "group".parse().unwrap())];
    let mut creation = GroupCreation::new(group_id, 1, members);
    let find_phase =
        |script: &Script| script.get_record().snapshots.group.as_ref().map(|it| it.phase.clone());
    while !matches!(find_phase(&script), Some(GroupPhase::Taken(_))) {
        script.update_record(|it| _ = creation.advance_records(std::slice::from_mut(it), AREA));
        let phase = find_phase(&script);
        script.wait_until("the owner's answer", |script| find_phase(script) != phase);
    }
    (script, creation)
}

#[test]
fn promotion_keeps_a_listed_snapshot_whose_request_a_restore_has_brought_back() {
    let (mut script, mut creation) = start_with_taken_group();
    let backup = script.get_record().snapshots.clone();
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.update_record(|it| _ = creation.advance_records(std::slice::from_mut(it), AREA));
    script.wait_for_snapshot_count(1);

    script.cut_power(&[A, B]);
    script.crash_writer();
    script.update_record(|record| record.snapshots = backup);
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.wait_for_snapshot_count(1);
}

#[test]
fn oracle_requires_an_aborted_snapshot_only_in_the_history_that_has_listed_it() {
    let (mut script, creation) = start_with_taken_group();
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.update_record(|record| creation.abort_request(record));
    script.wait_for_snapshot_count(0);

    script.cut_power(&[A, B]);
    script.crash_writer();
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.wait_for_snapshot_count(1);
    script.crash_writer();
    let list = script.get_record().snapshots.clone();
    script.update_record(|record| record.snapshots.published.clear());
    assert!(check_list(&script).is_err());
    script.update_record(|record| record.snapshots = list);

    script.start_nodes(&[A, B]);
    script.force_promote(A);
    script.wait_for_snapshot_count(0);
    assert_eq!(check_list(&script), Ok(()));
}

/// The copy of an empty directory is zero, like one that was never written.
#[test]
fn oracle_lets_a_lost_directory_damage_a_snapshot_only_if_its_deletion_has_zeroed_the_copy() {
    let check_damage = |is_deleted: bool| {
        let mut script = Script::start_with_snapshot();
        let mut list = script.get_record().snapshots.clone();
        if is_deleted {
            script.request_snapshot_deletion("first");
            script.wait_for_snapshot_count(0);
        }
        let block = script.get_area().get_directory_block();
        script.corrupt_copies(&[A, B, C].map(|node| (node, block)), Corruption::ChecksumSector);
        list.damaged = vec![list.published[0].id];
        script.update_record(|record| record.snapshots = list);
        check_list(&script).is_ok()
    };
    assert_eq!([false, true].map(check_damage), [false, true]);
}
