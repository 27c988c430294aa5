//! Allocating zero writes that a replica receives from the window, without a reservation.

use mirrorvol_core::{block::BLOCK_BYTES, coordinator::RequestId};
use mirrorvol_sim::{
    content::{BLOCK_SECTORS, Layout},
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
