//! A member that the volume needs for writes, and that holds the last valid copy of a block.

use mirrorvol_core::{block::Extent, message::OwnerRequest, record::ReplicaState};
use mirrorvol_sim::{
    cluster::Process,
    simulation::{Corruption, Fault, NodeDelay, Query},
};

use crate::script::{A, B, C, SECOND, Script, get_owner_request};

/// The owner repeats a failed read of several blocks for each block, so only the second ejection
/// can make it store a lost entry.
#[test]
fn member_whose_disk_hangs_twice_keeps_the_last_copy_of_a_snapshot_block() {
    let is_b_in_sync = |script: &Script| script.list_nodes(ReplicaState::InSync).contains(&B);
    let mut script = Script::start_with_snapshot();
    script.corrupt_copies(&[(A, 1)], Corruption::DataBit);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.inject_fault(Fault::WipeDisk(C));
    script.wait_until_in_sync(&[A, B]);
    script.inject_fault(Fault::SetDiskHung(B, true));
    let id = script.submit_write(1);
    script.wait_until("the first ejection", |script| !is_b_in_sync(script));

    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[B]), Some(OwnerRequest::Read { .. }))
    });
    script.inject_fault(Fault::SetDiskHung(B, false));
    script.wait_until("B is in sync", is_b_in_sync);
    script.inject_fault(Fault::SetDiskHung(B, true));
    script.release_messages();
    script.wait_until("the second ejection", |script| !is_b_in_sync(script));
    script.inject_fault(Fault::SetDiskHung(B, false));

    assert!(script.wait_for_acknowledgement(id));
    script.run_for(SECOND);
    assert!(script.get_record().snapshots.lost_ranges.is_empty());
    let query = Query::Read(script.get_snapshot(0), Extent::from_block(1));
    assert_eq!(script.run_query(query, None), Ok(()));
}

#[test]
fn read_timeout_doubles_until_a_slow_required_member_answers() {
    let mut script = Script::start_with_snapshot();
    script.corrupt_copies(&[(A, 1)], Corruption::DataBit);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.inject_fault(Fault::WipeDisk(C));
    script.wait_until_in_sync(&[A, B]);
    let id = script.submit_write(1);
    script.inject_fault(Fault::SetNodeDelay(B, NodeDelay::from_disk(SECOND * 13 / 10)));
    assert!((0..4).any(|_| script.wait_for_acknowledgement(id)));
}

/// Known issue: after an etcd restart, nothing shows that the entry which only A has prepared was
/// never committed.
#[test]
#[should_panic(expected = "after the wipe of A, the volume is Unavailable")]
fn takeover_needs_no_former_disk_after_an_etcd_restart_during_a_generation_change() {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(0);
    script.run_for(SECOND);
    script.cut_off_host(script.host, &[Process::Node(B), Process::Node(C), Process::Metadata]);
    script.submit_write(1);
    script.wait_until("the entry", |script| {
        script.get_summary(A).prepared.as_ref().is_some_and(|entry| entry.members.len() == 1)
    });
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.simulation.cluster.restart_metadata();
    script.attach_writer();
    script.wait_until("the confirmation", |it| {
        it.get_record().membership.min_takeover_position.is_some()
    });
    script.abandon_writer();
    script.cut_power(&[A]);
    script.inject_fault(Fault::WipeDisk(A));
    script.start_nodes(&[A]);
    script.attach_writer();
    script.run_for(20 * SECOND);
    let availability = &script.get_record().status.report.availability;
    assert!(script.are_in_sync(&[A, B, C]), "after the wipe of A, the volume is {availability:?}");
}

/// Known issue: the write is refused, since C's former disk may have the block that the snapshot needs.
#[test]
#[should_panic(expected = "the write waits for the former disk")]
fn final_write_needs_no_former_disk() {
    let mut script = Script::start_with_snapshot();
    script.corrupt_copies(&[A, B, C].map(|node| (node, 1)), Corruption::DataBit);
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[C]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    let id = script.submit_write(1);
    assert!(script.wait_for_acknowledgement(id), "the write waits for the former disk");
}
