//! Clones whose replicas differ in the progress of the copy.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_LENGTH, Extent},
    snapshot::{SnapshotArea, SnapshotReadError},
};
use mirrorvol_sim::{
    cluster::{convert_to_clone, create_record},
    content::{Layout, Stamp},
    oracle::{Operation, OperationKind},
    simulation::{Fault, ParentBehavior, Query},
};

use crate::script::{A, B, C, SECOND, Script};

const BLOCK_COUNT: u64 = 4 * REGION_BLOCKS;

/// Starts with a clone that has a snapshot, and whose parent fails every query.
fn start_unfinished_clone() -> Script {
    let mut record = create_record(0, BLOCK_COUNT * BLOCK_LENGTH, 2, &[A, B, C]);
    let area = SnapshotArea { first_block: BLOCK_COUNT, end_block: 4 * BLOCK_COUNT, slot_count: 3 };
    convert_to_clone(&mut record, BLOCK_COUNT * BLOCK_LENGTH, area);
    let mut script = Script::start_with_record(1, 3, record, Layout::new(0..3));
    script.simulation.parent.behavior.error_percent = 100;
    script.attach_writer();
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    script.wait_until_in_sync(&[A, B, C]);
    script
}

#[test]
#[should_panic(expected = "the lost block cannot be overwritten")]
fn lost_block_of_an_unfinished_clone_with_a_snapshot_is_overwritten() {
    let mut script = start_unfinished_clone();
    script.simulation.parent.behavior =
        ParentBehavior { corrupt_block: Some(1), ..ParentBehavior::default() };
    script.write_block(0);
    let write = script.submit_write(1);
    assert!(script.wait_for_acknowledgement(write), "the lost block cannot be overwritten");
}

/// From seeds 180122884 and 180152419 of `--snapshots --clones`.
#[test]
#[should_panic(expected = "the lost block cannot be overwritten")]
fn block_that_an_unfinished_clone_with_a_snapshot_has_lost_itself_is_overwritten() {
    let mut script = start_unfinished_clone();
    script.inject_fault(Fault::ShutDownNode(C));
    script.lose_blocks_without_c(&[1]);
    script.remove_node(C);
    script.simulation.parent.behavior = ParentBehavior::default();
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.write_block(0);
    let write = script.submit_write(1);
    assert!(script.wait_for_acknowledgement(write), "the lost block cannot be overwritten");
}

#[test]
fn snapshot_is_not_restored_from_a_block_that_a_replica_has_not_filled() {
    let mut script = start_unfinished_clone();
    script.inject_fault(Fault::ShutDownNode(C));
    script.simulation.parent.behavior.error_percent = 0;
    script.wait_until("the clone is flat", |it| !it.get_record().needs_parent());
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
    script.inject_fault(Fault::ShutDownNode(C));
    script.simulation.parent.behavior.error_percent = 0;
    script.wait_until("the clone is flat", |it| !it.get_record().needs_parent());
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
#[should_panic(expected = "the copy cannot finish without its cursor")]
fn clone_becomes_flat_after_the_loss_of_its_header() {
    let mut script = start_unfinished_clone();
    script.simulation.parent.behavior =
        ParentBehavior { corrupt_block: Some(1), ..ParentBehavior::default() };
    script.wait_until("the cursor is stored", |script| {
        script.get_record().clone_state.iter().any(|state| state.progress.cursor == Some(1))
    });
    script.inject_fault(Fault::ShutDownNode(C));
    script.lose_blocks_without_c(&[BLOCK_COUNT]);
    script.simulation.parent.behavior = ParentBehavior::default();
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.run_for(std::time::Duration::from_secs(60));
    assert!(!script.get_record().needs_parent(), "the copy cannot finish without its cursor");
}
