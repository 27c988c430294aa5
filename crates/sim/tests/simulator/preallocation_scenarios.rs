//! Allocating zero writes that a replica receives from the window, without a reservation.

use mirrorvol_core::{block::BLOCK_BYTES, coordinator::RequestId};
use mirrorvol_sim::{
    content::{BLOCK_SECTORS, Layout},
    naming::NodeIndex,
    oracle::{Operation, OperationKind},
    simulation::{DISK_BYTES, Fault},
};

use crate::script::{A, B, C, SECOND, Script};

/// Each write exceeds what an idle node's reserve file can hold.
const WRITE_BLOCKS: u64 = 200;
const WRITE_COUNT: u64 = 3;
const MARGIN_BYTES: u64 = DISK_BYTES / 20;

/// Leaves A alone with unacknowledged preallocations, which C's resync must receive.
fn strand_preallocations() -> (Script, Vec<RequestId>) {
    let mut script = Script::start_with_layout(1, 2, 3, Layout::new(0..WRITE_COUNT * WRITE_BLOCKS));
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.cut_power(&[C]);
    script.write_block(0);
    script.wait_until_in_sync(&[A, B]);
    let sequence = script.get_summary(B).sequence;
    // The first write is reserved alone, and the others together.
    script.hold_writes([(B, sequence.get_next())]);
    let submit_preallocation = |index| {
        let sector_count = WRITE_BLOCKS * BLOCK_SECTORS;
        let sectors = index * sector_count..(index + 1) * sector_count;
        let kind = OperationKind::WriteZeros { keep_allocated: true };
        script.submit_operation(script.host, Operation { kind, sectors })
    };
    let ids = (0..WRITE_COUNT).map(submit_preallocation).collect();
    script.wait_until("the writes", |it| it.get_summary(A).sequence == sequence + WRITE_COUNT);
    script.cut_power(&[B]);
    script.release_messages();
    (script, ids)
}

#[test]
fn resync_reserves_the_preallocations_in_the_window() {
    let (mut script, ids) = strand_preallocations();
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, C]);
    assert!(ids.into_iter().all(|id| script.wait_for_acknowledgement(id)));
    script.start_nodes(&[B]);
    script.assert_converged(&[]);
}

#[test]
fn preallocations_in_the_window_leave_the_margin_of_a_resync_target_free() {
    let (mut script, _) = strand_preallocations();
    let write_bytes = WRITE_BLOCKS * BLOCK_BYTES as u64;
    script.inject_fault(Fault::SetAvailableBytes(C, MARGIN_BYTES + write_bytes / 2));
    script.start_nodes(&[C]);
    script.run_for(5 * SECOND);
    assert!(script.simulation.get_available_bytes(C) >= MARGIN_BYTES);
    script.inject_fault(Fault::SetAvailableBytes(C, DISK_BYTES));
    script.simulation.measure_space(C).unwrap();
    script.wait_until_in_sync(&[A, C]);
}

/// Returns whether preallocated blocks can be written once the disks are full.
fn is_preallocation_kept(wiped_nodes: &[NodeIndex]) -> bool {
    let mut script = Script::start_with_layout(1, 3, 3, Layout::new(0..WRITE_BLOCKS));
    script.attach_writer();
    let execute_operation = |script: &mut Script, kind| {
        let sectors = 0..WRITE_BLOCKS * BLOCK_SECTORS;
        let id = script.submit_operation(script.host, Operation { kind, sectors });
        script.wait_for_acknowledgement(id)
    };
    assert!(execute_operation(&mut script, OperationKind::WriteZeros { keep_allocated: true }));
    wiped_nodes.iter().for_each(|&node| script.inject_fault(Fault::WipeDisk(node)));
    script.start_nodes(wiped_nodes);
    script.run_for(10 * SECOND);
    script.wait_until_in_sync(&[A, B, C]);
    script.set_available_bytes(&[A, B, C], MARGIN_BYTES / 2);
    execute_operation(&mut script, OperationKind::Write)
}

/// Known issue: a resync copies all zeros as holes.
#[test]
#[should_panic(expected = "the resync has dropped the preallocation")]
fn rebuilt_replica_keeps_the_preallocation() {
    assert!(is_preallocation_kept(&[]));
    assert!(is_preallocation_kept(&[C]), "the resync has dropped the preallocation");
}
