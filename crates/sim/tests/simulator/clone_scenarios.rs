//! Clones whose replicas differ in the progress of the copy.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_LENGTH, Extent},
    coordinator::RequestId,
    snapshot::{SnapshotArea, SnapshotReadError},
};
use mirrorvol_sim::{
    cluster::{convert_to_clone, create_record},
    content::{Layout, Stamp},
    simulation::{Fault, ParentBehavior, Query},
};

use crate::script::{A, B, C, Script};

const BLOCK_COUNT: u64 = 4 * REGION_BLOCKS;
/// It is past the parent's end, so a write to it needs no fill.
const OTHER_BLOCK: u64 = BLOCK_COUNT - 1;

/// Starts with a clone that has a snapshot, and whose parent fails every query.
fn start_unfinished_clone() -> Script {
    let mut record = create_record(0, BLOCK_COUNT * BLOCK_LENGTH, 2, &[A, B, C]);
    let area = SnapshotArea { first_block: BLOCK_COUNT, end_block: 4 * BLOCK_COUNT, slot_count: 3 };
    convert_to_clone(&mut record, OTHER_BLOCK * BLOCK_LENGTH, area);
    let mut script = Script::start_with_record(1, 3, record, Layout::new([0, 1, 2, OTHER_BLOCK]));
    script.simulation.parent.behavior.error_percent = 100;
    script.attach_writer();
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    script.wait_until_in_sync(&[A, B, C]);
    script
}

/// A and B have lost `lost_block`, and C is down. Returns a write to block 1, which waits for C.
fn submit_write_without_fill(lost_block: u64) -> (Script, RequestId) {
    let mut script = start_unfinished_clone();
    script.inject_fault(Fault::ShutDownNode(C));
    script.write_block(OTHER_BLOCK);
    script.lose_blocks_without_c(&[lost_block]);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    let write = script.submit_write(1);
    script.wait_until("the snapshot blocks the write", |script| {
        !script.get_record().snapshots.blocking_snapshots.is_empty()
    });
    script.simulation.parent.behavior = ParentBehavior::default();
    (script, write)
}

/// From seeds 180152419 and 100397 of `--snapshots --clones`. `BLOCK_COUNT` is the map's header.
#[test]
fn write_to_a_block_that_cannot_be_filled_makes_the_snapshot_lose_it() {
    for lost_block in [1, BLOCK_COUNT] {
        let (mut script, write) = submit_write_without_fill(lost_block);
        script.unassign_c();
        assert!(script.wait_for_acknowledgement(write));
        assert_eq!(script.read_block(1), Some(Stamp::from_request(write)));
        let snapshot = script.get_record().snapshots.published[0].clone();
        script.wait_until("the lost range", |script| {
            script.get_record().snapshots.list_lost_extents(&snapshot) == [Extent::from_block(1)]
        });
    }
}

#[test]
fn block_that_a_returning_replica_shows_as_unset_is_filled_before_its_waiting_write() {
    for lost_block in [1, BLOCK_COUNT] {
        let (mut script, write) = submit_write_without_fill(lost_block);
        script.start_nodes(&[C]);
        assert!(script.wait_for_acknowledgement(write));
        script.assert_snapshots_are_whole();
    }
}

/// Known issue: an absent replica of the parent may have the block, so the snapshot does not give it up.
#[test]
#[should_panic(expected = "the lost block cannot be overwritten")]
fn block_that_the_parent_has_lost_is_overwritten_in_a_clone_with_a_snapshot() {
    let mut script = start_unfinished_clone();
    script.simulation.parent.behavior =
        ParentBehavior { corrupt_block: Some(1), ..ParentBehavior::default() };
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
