//! Rolled-back members that have every answer for a proof, so that only the acked position stops it.

use mirrorvol_core::{counter::Sequence, message::OwnerRequest};
use mirrorvol_sim::{cluster::Process, simulation::Fault};

use crate::script::{A, B, BLOCKS, C, SECOND, Script, get_owner_request};

#[test]
fn removal_of_the_third_member_does_not_prove_members_below_the_acked_position() {
    let mut script = Script::start(1);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    script.write_block(BLOCKS[0]);
    script.wait_until("the acked position", |it| {
        it.get_record().membership.acked_position.position.sequence == Sequence(1)
    });
    let stamp = script.write_block(BLOCKS[0]);
    script.write_block(BLOCKS[1]);
    script.crash_writer();
    script.cut_power(&[C]);
    script.remove_node(C);
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    script.attach_writer();
    script.assert_unavailable();
    // An owner that had adopted the acked position as its position could not continue from C.
    script.start_nodes(&[C]);
    script.assign_node(C);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn removed_member_that_returns_during_the_load_of_retained_writes_stops_the_proof() {
    let mut script = Script::start(1);
    // The record must not get the acked position.
    script.cut_off_host(script.host, &[Process::Metadata]);
    // The backups retain this write, because they do not know that it was acknowledged.
    script.write_block(BLOCKS[1]);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.abandon_writer();
    script.remove_node(C);
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    script.hold_messages(|channel, message| {
        matches!(
            get_owner_request(channel, message, &[A, B]),
            Some(OwnerRequest::LoadRetainedWrites)
        )
    });
    script.attach_writer();
    script.run_for(SECOND / 20);
    script.assign_node(C);
    script.run_for(SECOND / 20);
    script.cut_power(&[C]);
    script.run_for(SECOND / 20);
    script.release_messages();
    script.assert_unavailable();
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}
