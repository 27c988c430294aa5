//! Clones whose replicas differ in the progress of the copy.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_LENGTH, Extent},
    clones::CloneState,
    format::{ActiveFormat, Format},
    message::{OwnerRequest, PeerRequest, Request},
    replica::{Content, Replica, ReplicaRecord},
    snapshot::{SnapshotArea, SnapshotReadError},
    store::Store,
};
use mirrorvol_sim::{
    cluster::{Message, convert_to_clone, create_record},
    content::{BLOCK_SECTORS, Layout, Stamp},
    naming::NodeIndex,
    oracle::{Operation, OperationKind},
    simulation::{Corruption, Fault, ParentBehavior, Query},
};

use crate::script::{A, B, C, SECOND, Script, get_owner_request};

const BLOCK_COUNT: u64 = 4 * REGION_BLOCKS;

/// Starts with a clone that was created in `format`, and whose parent fails every query.
fn start_clone_in_format(format: Format) -> Script {
    start_clone_with_data(format, 3)
}

fn start_clone_with_data(format: Format, tracked_block_count: u64) -> Script {
    let mut record = create_record(0, BLOCK_COUNT * BLOCK_LENGTH, 2, &[A, B, C]);
    let area = SnapshotArea { first_block: BLOCK_COUNT, end_block: 4 * BLOCK_COUNT, slot_count: 3 };
    convert_to_clone(&mut record, BLOCK_COUNT * BLOCK_LENGTH, area);
    let state = record.clone_state.as_deref_mut().expect("the volume is a clone");
    *state = CloneState::for_new_clone(state.parent.clone(), &ActiveFormat::new(format));
    let mut script = Script::start_with_record(1, 3, record, Layout::new(0..tracked_block_count));
    script.simulation.parent.behavior.error_percent = 100;
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script
}

/// Starts with a clone that has a snapshot, and whose parent fails every query.
pub fn start_unfinished_clone() -> Script {
    let mut script = start_clone_in_format(Format::NEWEST);
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    script.wait_until_in_sync(&[A, B, C]);
    script
}

/// Leaves the clone flat, and C stopped and assigned again, without any of the copy.
pub fn finish_copy_without_c(script: &mut Script) {
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.unassign_c();
    script.simulation.parent.behavior.error_percent = 0;
    script.wait_until("the clone is flat", |it| !it.get_record().needs_parent());
    script.assign_node(C);
}

fn hold_pulls(script: &mut Script) {
    script.hold_messages(|_, message| {
        matches!(message, Message::Request(Request::Peer { body: PeerRequest::Pull { .. }, .. }))
    });
}

/// Promotes C after the loss of A and B, and checks a block that only the parent has data for.
fn assert_promoted_c_reads_parent(script: &mut Script) {
    assert_eq!(script.get_stored_stamp(C, 1), Stamp::ZERO, "the resync has copied the block");
    script.cut_power(&[A, B]);
    script.crash_writer();
    script.release_messages();
    assert!(!script.get_summary(C).is_intact(), "the resync of C is not running");
    script.force_promote(C);
    assert_eq!(script.read_block(1), Some(Stamp::PARENT));
}

#[test]
fn replica_that_is_promoted_during_its_resync_has_no_cursor_past_its_blocks() {
    let mut script = start_clone_in_format(Format(6));
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.simulation.parent.behavior =
        ParentBehavior { corrupt_block: Some(0), ..Default::default() };
    script.wait_until("block 1 is copied", |it| it.get_stored_stamp(A, 1) == Stamp::PARENT);
    hold_pulls(&mut script);
    script.start_nodes(&[C]);
    script.wait_until("the resync of C begins", |it| !it.get_summary(C).is_intact());
    script.simulation.parent.behavior = ParentBehavior::default();
    script.wait_until("the copy has passed all blocks", |script| {
        script.get_record().clone_state.iter().any(|state| state.is_at_last_block())
    });
    script.run_for(SECOND);
    assert_promoted_c_reads_parent(&mut script);
}

#[test]
fn resync_target_pulls_the_cursor_only_after_the_blocks_before_it() {
    let mut script = start_clone_with_data(Format(6), 200);
    assert!(script.get_replica(C).label.get_parent().is_some());
    finish_copy_without_c(&mut script);
    script.hold_messages(|_, message| {
        matches!(message, Message::Request(Request::Peer { body: PeerRequest::Pull { extents }, .. })
            if extents[0].first_block <= 1)
    });
    script.start_nodes(&[C]);
    script.run_for(3 * SECOND);
    assert_promoted_c_reads_parent(&mut script);
}

/// Leaves C in a resync, whose stream has repaired the header and whose pulls are held.
fn repair_header_during_resync() -> Script {
    let mut script = start_clone_with_data(Format(6), 4);
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.unassign_c();
    script.simulation.parent.behavior =
        ParentBehavior { corrupt_block: Some(3), ..Default::default() };
    script.run_for(10 * SECOND);
    script.release_writer();
    script.run_for(60 * SECOND);
    let corruption = Corruption::DataBit;
    script.inject_fault(Fault::CorruptBlock { node: B, volume: 0, block: BLOCK_COUNT, corruption });
    script.assign_node(C);
    script.start_nodes(&[C]);
    hold_pulls(&mut script);
    script.attach_writer();
    script.wait_until("the repair reaches C", has_streamed_header);
    script
}

fn has_streamed_header(script: &Script) -> bool {
    has_retained_header(script, C)
}

fn has_retained_header(script: &Script, node: NodeIndex) -> bool {
    let write = script.get_replica(node).retained_writes.back();
    write.is_some_and(|write| write.extent == Extent::from_block(BLOCK_COUNT))
}

#[test]
fn repair_of_the_header_gives_a_resync_target_no_cursor_past_its_blocks() {
    let mut script = repair_header_during_resync();
    script.run_for(SECOND);
    assert_promoted_c_reads_parent(&mut script);
}

#[test]
fn resync_target_pulls_the_header_that_its_stream_has_written() {
    let mut script = repair_header_during_resync();
    script.release_messages();
    script.wait_until_in_sync(&[A, B, C]);
    script.cut_power(&[A, B]);
    script.crash_writer();
    script.simulation.parent.behavior.error_percent = 100;
    script.force_promote(C);
    // Only the cursor shows that this hole needs no parent.
    assert_eq!([1, 2].map(|it| script.read_block(it)), [Some(Stamp::PARENT), Some(Stamp::ZERO)]);
}

#[test]
fn target_that_crashes_before_it_invalidates_a_streamed_header_serves_no_zeros() {
    let mut script = repair_header_during_resync();
    script.run_for(SECOND);
    script.crash_writer();
    script.cut_power(&[A, B]);
    // This restores the state that the streamed write alone leaves.
    let Replica { volume, retained_writes, .. } = script.get_replica(C).clone();
    let write = retained_writes.back().unwrap();
    let Content::Data(blocks) = write.content.clone() else { panic!("{write:?} has no cursor") };
    let store = script.simulation.cluster.get_store_mut(C).unwrap();
    store.append_record(volume.id, ReplicaRecord::Install { extents: vec![write.extent], blocks });
    script.inject_fault(Fault::ShutDownNode(C));
    script.start_nodes(&[C]);
    script.force_promote(C);
    assert_eq!(script.read_block(1), None);
}

#[test]
fn resync_target_pulls_no_header_from_before_the_one_in_its_stream() {
    for lagging_node in [A, B] {
        let mut script = start_clone_with_data(Format::NEWEST, 4);
        script.inject_fault(Fault::ShutDownNode(C));
        script.wait_until_in_sync(&[A, B]);
        script.unassign_c();
        script.hold_messages(move |channel, message| {
            matches!(get_owner_request(channel, message, &[lagging_node]),
                Some(OwnerRequest::Write { write, .. }) if write.extent.first_block == BLOCK_COUNT)
        });
        // The copy stops at this block, so no later write replaces the header.
        script.simulation.parent.behavior =
            ParentBehavior { corrupt_block: Some(3), ..Default::default() };
        let other_node = A + B - lagging_node;
        script.wait_until("the cursor", |script| has_retained_header(script, other_node));
        script.assign_node(C);
        script.start_nodes(&[C]);
        script.wait_until("the cursor reaches C", has_streamed_header);
        // The target alternates between its sources. This write adds one comparison before its pull.
        script.submit_write(0);
        script.run_for(SECOND / 50);
        script.release_messages();
        script.wait_until_in_sync(&[A, B, C]);
        let read_header = |node| {
            let extents = vec![Extent::from_block(BLOCK_COUNT)];
            script.simulation.probe_blocks(node, 0, |_| extents).unwrap().0
        };
        let [expected, actual] = [other_node, C].map(read_header);
        assert_eq!(actual.checksums, expected.checksums, "lagging_node={lagging_node}");
    }
}

#[test]
fn inherited_cursor_of_a_read_only_owner_does_not_pass_the_blocks_of_a_resync_target() {
    let mut script = start_clone_in_format(Format(6));
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.unassign_c();
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[B]),
            Some(OwnerRequest::Write { write, .. }) if write.extent.first_block == BLOCK_COUNT)
    });
    script.simulation.parent.behavior.error_percent = 0;
    script.wait_until("A has the cursor", |script| has_retained_header(script, A));
    script.run_for(SECOND / 100);
    script.cut_power(&[B]);
    script.crash_writer();
    script.assign_node(C);
    hold_pulls(&mut script);
    script.start_nodes(&[C]);
    script.attach_writer();
    script.wait_until("the cursor reaches C", has_streamed_header);
    script.run_for(SECOND);
    assert_promoted_c_reads_parent(&mut script);
}

#[test]
fn read_only_clone_serves_a_block_whose_fill_is_unacknowledged() {
    let mut script = start_clone_in_format(Format::NEWEST);
    script.simulation.parent.behavior.error_percent = 0;
    let sequence = script.get_summary(C).sequence;
    script.hold_writes([(A, sequence), (B, sequence)]);
    script.wait_until("C has block 1", |it| it.get_stored_stamp(C, 1) == Stamp::PARENT);
    script.cut_power(&[A, B]);
    script.release_messages();
    script.run_for(5 * SECOND);
    assert_eq!(script.read_block(1), Some(Stamp::PARENT));
}

#[test]
fn crash_between_the_marks_and_a_write_of_zeros_tears_nothing() {
    crash_after_marks(None, Some(Stamp::PARENT));
}

#[test]
fn block_that_the_parent_has_lost_stays_unreadable_until_the_write_of_zeros() {
    crash_after_marks(Some(1), None);
}

/// Zeroes blocks 0 and 1. `expected_stamp` is that of block 1 after the crash.
fn crash_after_marks(corrupt_block: Option<u64>, expected_stamp: Option<Stamp>) {
    let mut script = start_clone_in_format(Format::NEWEST);
    let stamp = script.write_block(0);
    script.simulation.parent.behavior =
        ParentBehavior { max_copy_delay: 3600 * SECOND, corrupt_block, ..Default::default() };
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B, C]),
            Some(OwnerRequest::Write { write, .. }) if matches!(write.content, Content::Zeros { .. }))
    });
    let kind = OperationKind::WriteZeros { keep_allocated: false };
    script.submit_operation(script.host, Operation { kind, sectors: 0..2 * BLOCK_SECTORS });
    script.run_for(SECOND / 50);
    script.crash_writer();
    script.attach_writer();
    // The oracle reports a `TornWrite` if the first read returns zeros, and the second does not.
    let stamps = [1, 0].map(|block| script.read_block(block));
    assert_eq!(stamps, [expected_stamp, Some(stamp)]);
}

/// Known issue: the blocks are copied first, so that their zero marks cannot tear the write.
#[test]
#[should_panic(expected = "the write of zeros waits for the parent")]
fn write_of_zeros_to_several_blocks_needs_no_parent() {
    let mut script = start_clone_in_format(Format::NEWEST);
    let mut write_zeros = |blocks: std::ops::Range<u64>| {
        let kind = OperationKind::WriteZeros { keep_allocated: false };
        let sectors = blocks.start * BLOCK_SECTORS..blocks.end * BLOCK_SECTORS;
        let id = script.submit_operation(script.host, Operation { kind, sectors });
        script.wait_for_acknowledgement(id)
    };
    assert!(write_zeros(2..3), "the write of a single block was not acknowledged");
    assert!(write_zeros(0..2), "the write of zeros waits for the parent");
    assert_eq!([0, 1].map(|block| script.read_block(block)), [Some(Stamp::ZERO); 2]);
}

#[test]
fn parent_stays_pinned_until_an_absent_replica_has_the_copy() {
    let mut script = start_clone_in_format(Format(6));
    script.inject_fault(Fault::ShutDownNode(C));
    script.simulation.parent.behavior.error_percent = 0;
    script.run_for(60 * SECOND);
    assert_eq!(script.get_stored_stamp(A, 1), Stamp::PARENT);
    assert!(script.get_record().is_parent_pinned());
    script.start_nodes(&[C]);
    script.wait_until("the parent is released", |it| !it.get_record().is_parent_pinned());
    assert_eq!(script.get_stored_stamp(C, 1), Stamp::PARENT);
}

#[test]
fn overwrite_costs_a_snapshot_no_block_that_the_parent_fails_to_read_for_a_while() {
    let mut script = start_unfinished_clone();
    script.simulation.parent.behavior =
        ParentBehavior { corrupt_block: Some(1), ..ParentBehavior::default() };
    script.submit_write(1);
    script.run_for(SECOND);
    script.simulation.parent.behavior = ParentBehavior::default();
    script.wait_until("the clone is flat", |it| !it.get_record().needs_parent());
    assert_eq!(script.read_first_snapshot(None), Ok(()));
}

/// Known issue: a parent's reply does not tell a lost block from a read error.
#[test]
#[should_panic(expected = "the lost block cannot be overwritten")]
fn lost_block_of_an_unfinished_clone_with_a_snapshot_is_overwritten() {
    let mut script = start_unfinished_clone();
    script.simulation.parent.behavior =
        ParentBehavior { corrupt_block: Some(1), ..ParentBehavior::default() };
    assert_lost_block_is_overwritten(&mut script);
}

/// The snapshot must report block 1 as lost, also once the parent can supply it.
fn assert_lost_block_is_overwritten(script: &mut Script) {
    script.write_block(0);
    let write = script.submit_write(1);
    assert!(script.wait_for_acknowledgement(write), "the lost block cannot be overwritten");
    script.simulation.parent.behavior = ParentBehavior::default();
    script.wait_until("the clone is flat", |it| !it.get_record().needs_parent());
    let (snapshot, extent) = (script.get_snapshot(0), Extent::from_block(1));
    script.wait_until("the loss is listed", |script| {
        script.get_record().snapshots.list_lost_extents(&snapshot) == [extent]
    });
    let outcome = script.run_query(Query::Read(snapshot, extent), None);
    assert!(matches!(outcome, Err(SnapshotReadError::Corrupt { .. })), "{outcome:?}");
}

#[test]
fn overwrite_of_a_lost_block_of_an_unfinished_clone_spares_an_absent_replica() {
    let mut script = start_unfinished_clone();
    script.inject_fault(Fault::ShutDownNode(C));
    script.lose_blocks_without_c(&[1]);
    script.simulation.parent.behavior = ParentBehavior::default();
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.write_block(0);
    let write = script.submit_write(1);
    assert!(!script.wait_for_acknowledgement(write));
    script.start_nodes(&[C]);
    script.wait_until("the clone is flat", |it| !it.get_record().needs_parent());
    script.write_block(1);
    assert_eq!(script.read_first_snapshot(None), Ok(()));
}

/// From seeds 180122884 and 180152419 of `--snapshots --clones`.
#[test]
fn block_that_an_unfinished_clone_with_a_snapshot_has_lost_itself_is_overwritten() {
    let mut script = start_unfinished_clone();
    script.inject_fault(Fault::ShutDownNode(C));
    script.lose_blocks_without_c(&[1]);
    script.remove_node(C);
    script.simulation.parent.behavior = ParentBehavior::default();
    script.start_nodes(&[A, B]);
    script.attach_writer();
    assert_lost_block_is_overwritten(&mut script);
}

#[test]
fn snapshot_is_not_restored_from_a_block_that_a_replica_has_not_filled() {
    let mut script = start_unfinished_clone();
    finish_copy_without_c(&mut script);
    script.lose_blocks_without_c(&[1]);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.write_after_removal_of_c(1);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);

    let snapshot = script.get_record().snapshots.published[0].clone();
    let outcome = script.run_query(Query::Read(snapshot, Extent::from_block(1)), Some(A));
    assert!(matches!(outcome, Err(SnapshotReadError::Corrupt { .. })), "{outcome:?}");
}

#[test]
fn clone_needs_its_parent_again_after_the_promotion_of_a_replica_that_missed_the_copy() {
    let mut script = start_unfinished_clone();
    finish_copy_without_c(&mut script);
    script.cut_power(&[A, B]);
    script.crash_writer();
    script.start_nodes(&[C]);

    script.force_promote(C);
    assert!(script.get_record().needs_parent());
}

#[test]
fn write_that_waits_for_the_parent_ends_with_its_client() {
    let mut script = start_unfinished_clone();
    script.simulation.parent.behavior =
        ParentBehavior { max_guest_delay: SECOND, max_copy_delay: SECOND, ..Default::default() };
    let partial_write = Operation { kind: OperationKind::Write, sectors: 0..1 };
    let id = script.submit_operation(script.host, partial_write);
    script.run_for(SECOND / 1000);
    let cluster = &mut script.simulation.cluster;
    assert_eq!(cluster.disconnect_client(script.host, id.client).len(), 1);
    cluster.cancel_departed_clients(script.host).unwrap();

    // The parent answers within this time.
    script.run_for(2 * SECOND);
    assert_ne!(script.read_block(0).expect("the block is readable"), Stamp::from_request(id));
}

/// Seed 100397 of `--snapshots --clones` reaches this state too.
#[test]
fn clone_becomes_flat_after_the_loss_of_its_header() {
    let mut script = start_unfinished_clone();
    script.simulation.parent.behavior =
        ParentBehavior { corrupt_block: Some(1), ..ParentBehavior::default() };
    script.wait_until("the cursor is stored", |script| {
        script.get_record().clone_state.iter().any(|state| state.progress.cursor == Some(1))
    });
    script.inject_fault(Fault::ShutDownNode(C));
    script.lose_blocks_without_c(&[BLOCK_COUNT]);
    script.remove_node(C);
    script.simulation.parent.behavior = ParentBehavior::default();
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.run_for(std::time::Duration::from_secs(60));
    assert!(!script.get_record().needs_parent(), "the copy cannot finish without its cursor");
}
